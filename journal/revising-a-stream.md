# Revising a stream

A stream's ladder and weight were fixed, so the origin replaced a household's stream at each change of title or screens. On a path with no room for two streams, the household had to stop its stream first, and could lose its place (W50).
A household that changed to a lighter title kept its heavy base layer, and a second screen could wait although it fitted.

## The ledger

A revision is a field of the row that merges to its higher number, as a cap does. Three things needed care, and `verify/ledger/revisings.py` plays them through all of the model's faults.

| question | choice |
| --- | --- |
| A refused revision may have a late copy on its way, or an earlier attempt on an absent disk. | The refusal is saved, as a later revision to the old terms. With the refusal unsaved, 2 of 800 stories had a revision take effect after its answer. With it, none of 8,000 did. |
| The new base layer is above the cap. | It is `invalid`. Holding the stream at its base layer would be simpler, but would let a sender pass an operator's cap. |
| A cap was `invalid` for the old base layer, and its late copy fits the new one. | A cap that was numbered before the last revision gets a new number, which a late copy never uses. |

One corner is left. If a cap or a revision had no answer, and only a replica that was away had it, it can return after a conflicting one has been confirmed. The cap then wins, and the stream is stalled until either is changed.

## The airtime

The terms of a path stay fixed. New terms get a second path on the same route, with a session of its own, and the stream switches when that has its airtime. Stewards already counted only the larger of a stream's paths, for changes of route.
So the only new rule at a steward is that a revised stream needs room for what it adds, and not for its whole base layer. The session's state machine is unchanged.

**My first version was wrong.** It treated the new path as a start: reserve, save, and then check the reservation again. But a start can still be refused after it is saved, and a revision cannot. In 6 of 8 random runs a revision lost its reservation to an older one while it was being saved, and then preempted a stream.
The new path now takes its seat in the same step in which the revision is written. After that change, 120 random meshes with 16,171 revisions and 1,929 refusals had no rate off its ladder and no wrong terms. The 60 of them with no faults had no pause and no overload (`experiments/random_revisions.py`).

On a full link the stream drops to its base layer for a few seconds, because the planner does not give upper layers to both paths. Its neighbours lose nothing. On an idle link nothing dips.

## The origin

It now revises for every change of ladder or audience. Stopping a stream to make room, and having newcomers give way meanwhile, are gone.

**The code that carries caps from one stream to the next is still there,** although deleting it was the aim. A household still gets a new stream in these cases, and the manual promises that its cap holds through them:

- The origin restarts. To end that, it would have to leave its streams running and adopt them.
- The relay has ended or forgotten the stream, or an operator's stop has had its 30 s.
- The household uses a second port, or a village's rank improves. A revision changes neither the match nor the rank.
- An operator's cap is below the new title's base layer, or the stream is from before a `--trust-disk`.
