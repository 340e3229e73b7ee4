# A wrong clock deleted bookings

**Found by** a tester of the operator's tools.

**How it showed.** One change while the clock was a month ahead erased the confirmed bookings.

**The cause.** Each change saved only the bookings that seemed to be coming.

**The fix.** A change writes only its own row. Bookings that seem to have ended are deleted only beyond 128, those that ended first going first.

**The test.** `test_a_clock_that_is_ahead_deletes_no_booking` in `tests/daemon/test_saved_bookings.py`.
