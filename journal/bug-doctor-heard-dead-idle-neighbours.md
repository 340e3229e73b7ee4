# `airfare doctor` reported dead idle neighbours as heard

**Found by** a tester, with real relays.

**How it showed.** Both neighbours of a relay with no streams were killed. For 40 s the doctor said that it was ready and heard them, and the metrics counted them as alive.

**The cause.** The status gave the failure detector's view, and that suspects nobody from whom nothing is due.

**The fix.** The status also reports a neighbour as silent if nothing is due from it and no beacon has proved it alive for 15 s. The protocol does not act on that.
A shorter time would blame live neighbours, whose beacons are often lost beside video. A faint neighbour keeps the 40 s for that reason.

**The test.** `tests/protocol/test_status_of_neighbours.py`.
