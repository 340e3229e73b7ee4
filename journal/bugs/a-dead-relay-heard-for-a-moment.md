# A dead relay that was heard for a moment held up a start

**Found by** a tester of the fix that [keeps the figures of relays that are out of range](a-start-in-a-power-cut-is-late.md).

**How it showed.** A neighbour with a stream left the range and died, and this relay restarted. Much later its radio heard that neighbour for 0.5 s. A small start in idle air then took 12.4 s.

**Cause.** The saved figure became a debt when its relay was heard. That debt takes all the air until its relay speaks, and it stayed after the relay had left the range again.

**Fix.** Such a debt counts only while its relay is in range, until that relay is verified. The start takes 2.9 s. The debt is set aside and not ended, so it counts again if the relay is heard again before it lapses.
A dead relay that the radio goes on hearing still holds starts up, like any other that had streams.

**Tests.** In `tests/protocol/test_reopening.py`: `test_a_start_is_admitted_in_time_although_such_a_relay_is_heard_for_a_moment_long_after_it_died` and `test_its_seats_are_kept_once_more_if_it_is_then_heard_again`.
