# Judging a booking stalled every stream

**Found by** a tester of the stated limits, and one of the operator's tools.

**How it showed.** The 23rd simultaneous meeting with 256 sources blocked the relay for over 2 s.

**The cause.** Every pair of sources was compared, in the event loop.

**The fix.** Sources are compared as sorted ranges, and bookings are added up in one sweep, both in a thread.

**The test.** `test_the_largest_bookings_take_little_of_the_event_loop` in `tests/daemon/test_judged_bookings.py`.
