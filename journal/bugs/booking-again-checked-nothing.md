# Booking again after a change of the tree checked nothing

**Found by** a tester of the operator's tools.

**How it showed.** 20 Mbps of seats were confirmed on a link that now had 10.

**The cause.** A repeat returned the old room.

**The fix.** A repeat is judged afresh. Streams count only where it needs more room than it has, so a plain retry cannot be refused.

**The test.** `test_a_repeat_is_judged_against_the_present_tree_but_not_against_streams_that_came_later` in `tests/daemon/test_judged_bookings.py`.
