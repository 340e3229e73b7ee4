# `airfare doctor` reported dead idle neighbours as heard

**Found by** a tester, with real relays.

**How it showed.** Both neighbours of a relay with no streams were killed. For 40 s the doctor said that it was ready and heard them, and the metrics counted them as alive.

**The cause.** The status gave the failure detector's view, and that suspects nobody from whom nothing is due.

**The fix.** The status also reports a neighbour as silent if nothing is due from it and no beacon has proved it alive for 15 s. The protocol does not act on that.
A shorter time would blame live neighbours, whose beacons are often lost beside video. A faint neighbour keeps the 40 s for that reason.

**The cost.** A tester of the fix found that a live idle neighbour is called silent 1% of the time if 70% of broadcasts are lost, and 14% at 80%. It never was at 30%. The fix is kept, since the old report was wrong after every death.
Asking that neighbour would settle it, but would change when the protocol gives a neighbour up, and was not tried.

**The test.** `tests/protocol/test_status_of_neighbours.py`.
