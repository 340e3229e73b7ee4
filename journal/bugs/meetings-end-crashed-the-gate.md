# A meeting's end crashed the gate

**Found by** a tester of the stated limits.

**How it showed.** The gate ended with `KeyError` when a meeting ended just as the relay answered its report.

**The cause.** The relay read the clock once for the seats and again for the meetings, so it could name seats at a meeting that it left out.

**The fix.** The seats are taken from the same list of meetings.

**The test.** `test_the_gate_is_told_of_seats_only_at_meetings_that_it_is_told_of` in `tests/daemon/test_saved_bookings.py`.
