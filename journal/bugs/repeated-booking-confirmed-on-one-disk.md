# A repeated booking was confirmed while only one disk had it

**Found by** a tester of the operator's tools.

**How it showed.** After a failed write and a restart, the same request got 200 although the second disk was still full.

**The cause.** A repeat was answered from memory.

**The fix.** Every booking and every cancellation is written, even if it seems to change nothing.

**The test.** `test_a_repeat_after_a_restart_is_not_confirmed_while_a_disk_fails` in `tests/daemon/test_saved_bookings.py`.
