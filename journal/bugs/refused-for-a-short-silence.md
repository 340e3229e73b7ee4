# Starts that fitted were refused beside a starved relay, or in bad air

**Found by** the survey of `60a44b9`, which listed it as already known. Who first saw it is not recorded.

**How it showed.** With relays that take 8 ms for every event, four starts were refused as `unreachable` on whole routes, one at a load of 4%. A burst of loss of a few seconds did the same.

**Cause.** A refusal is final, but a home gave it once a break had stood for about 1 s. A starved relay is silent for longer than that, and then comes back.

**Fix.** A break at a neighbour must stand for 3 s, which still leaves time to answer on eight hops. That alone mended none of the four, whose breaks were longer. So a hop also reports `busy`, which means "ask again",
for 10 s of silence from a neighbour that last said that it was short of processor time, or while it is short itself.

**Tests.** `tests/protocol/test_needless_refusals.py`.

**A second fix.** A total loss one way of over 4 s still refused a start, with half of its 10 s unused. A silence now refuses it only at the last moment, 8.9 s after it was first sent (`LAST_REFUSAL_S`).

**Cost.** A start toward a dead relay, or across a link that is down, is refused after 8.9 s, where it was about 2 s at first and then 4 s. A start with no route is refused as soon as before, and one that was already saved after 7.5 s.
An older test allows such a refusal 5 s, when the relay cannot yet be told from one that is unheard for 8 s. It is kept as an expected failure, beside one that allows 9 s.

**Limit.** A loss that lasts to that moment still refuses the start, and that cannot be helped in general. Take a path a-b-c on which nothing from c reaches b, and another on which c has died.
a and b get the same inputs in both, whatever they ask, because no other relay hears c. The second must be answered within 10 s, and only `refused` is right there. So the first is refused too.
Such a link could not have carried the stream at any time while the start was pending. Where c is busy and only b's datagrams are lost, or where c's beacons still arrive, b could tell the two apart, as it could by [asking other relays](a-dead-relay-held-up-every-start.md).
But that does not help. Take a link that has failed one way for good. No stream can ever cross it, so the only right answer is `refused`, and it must come at some time. Until then b has the same inputs as in a loss that ends a moment later.
So some loss refuses a start that would have fitted, whatever b knows of c. A longer wait only moves that bound, and makes every such refusal late.

**Also open.** A relay says that it is behind after a pause too. If it then dies, starts toward it get `busy` for 10 s, and are refused 3 s after that. In chaos's seed 31000323 that took 14.6 s, with or without the second fix.
A starved relay cannot be told from a dead one any sooner, but a single pause need not count as starvation. That has not been tried.
