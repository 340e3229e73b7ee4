# Starts that fitted were refused beside a starved relay, or in bad air

**How it showed.** With relays that take 8 ms for every event, four starts were refused as `unreachable` on whole routes, one at a load of 4%. A burst of loss of a few seconds did the same.

**Cause.** A refusal is final, but a home gave it once a break had stood for about 1 s. A starved relay is silent for longer than that, and then comes back.

**Fix.** A break at a neighbour must stand for 3 s, which still leaves time to answer on eight hops. That alone mended none of the four, whose breaks were longer. So a hop also reports `busy`, which means "ask again",
for 10 s of silence from a neighbour that last said that it was short of processor time, or while it is short itself.

**Tests.** `tests/protocol/test_needless_refusals.py`.

**Cost.** A start toward a dead relay is refused up to 2 s later.

**Limit.** A link that loses every datagram one way for over 4 s still refuses starts. It cannot carry a stream then, and looks just like a dead relay, for which the answer is due in 10 s.
