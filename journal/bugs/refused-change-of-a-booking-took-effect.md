# A refused change of a booking took effect at a restart

**Found by** a tester of the operator's tools.

**How it showed.** With the second disk full, a cancellation got 400, and the booking was gone after a restart.

**The cause.** The first disk was written before the second failed, and the answer said that nothing had changed.

**The fix.** A disk that is known to be in trouble gives 400 before any write. A write that fails gives 503, and is repeated until both disks have it.

**The test.** `test_a_change_that_one_disk_refuses_gets_503_and_is_finished_later` and the next test in `tests/daemon/test_saved_bookings.py`.
