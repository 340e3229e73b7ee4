# A start waits for the seats of streams from beyond a dead relay

**Found by** chaos, in seed 72003409. It is traced, and still open.

**How it shows.** Relay u joins the two halves of a dumbbell, and dies. A start from r to b, beside u, gets 503 for the remaining 110 s, although it fits.

**The cause.** The steward cannot reach u's other neighbour, and an emulated radio goes on hearing a dead relay. So `DarkSeats` keeps the base load that u last reported for the homes that cannot be reached, which is 0.60 of the air.
A running stream has a seat of 0.31, and the start needs 0.31 more. It cannot be admitted at 1.22, nor refused, since only 0.62 is certain. It stays `QUEUED` until u is back.
This is the known wait for a dead relay's own streams, which holds for every home that its death cuts off. A rooftop's radio stops hearing a dead relay, so it keeps no such seats.

**Why it is open.** No fix was tried. The steward has the same inputs if u lives and only its datagrams are lost. A time limit on those seats would then squeeze a start in, which the losses of 90 s in `tests/protocol/silence/test_no_way_round.py` forbid.
A fix needs another input, such as an emulated radio that stops hearing a dead relay.

**The test.** The expected failure in `tests/lab/chaos/test_saved_runs.py`.
