# Pools of zones

**The problem.** Where zones meet, utility [swung or stayed low](bugs/utility-stayed-low-where-zones-meet.md) in still air. The promise is 95% of the optimum within 30 s.

| option | verdict |
| --- | --- |
| Better bargains: leaning, conceding, damping | [Tried before.](what-is-left-of-the-optimum.md) None settles a loop. |
| Bargains for any number of layers | Not built. Each toll takes a search, and loops would remain. |
| One elected steward solves for all | Not built. It needs less mail, but also an election, and it is a central controller. |
| Each steward solves the zones within some distance | Not built. Neighbours would solve different problems, and one would cut for a raise that the other never makes. |
| **All stewards of a bounded pool solve the same problem** | Chosen. |

A bulletin has nothing that follows from prices, senders' choices or other zones' rulings, since those feedbacks were the swing. For that a steward must be told each cap.
Each of a stream's zones lowers its price to an equal share of what the layer is worth. Subtracting the others' prices, as the lone search does, would be another feedback.

The search is the stewards' beam search, guided by prices from 50 subgradient steps. Ten neighbouring streams at a time are then searched again while the rest stand. We did not measure those parts apart.

## What went wrong on the way

- A zone that only held a flow's leftovers stated its present layers as its limit, which held the stream down for good. Now only the zones that rule a stream set its limit.
- Our first random meshes had too much capacity: the old code failed 1 of 100, at 94.8%.
- Our first test of the junior's cuts passed without the fix, because `kept_promises` does not judge the optimum.

## Figures

The meshes are those of `tests/protocol/still_meshes.py`, in the simulator, against HiGHS. A mesh's figure is its lowest share of the optimum from 30 s after the last answer.

| seeds 0 to 299: 7 to 14 relays | under 95% | under 98% | lowest | longest time to 95% |
| --- | --- | --- | --- | --- |
| bargains | 3 | 8 | 82.0% | never |
| pools | 0 | 0 | 99.0% | 9.4 s |

With the first version of pools, 16 meshes of 15 to 26 relays were at 99.5% or more, and 12 of 40 to 60 relays at 99.0% or more. We did not count how many of those were too large for a pool.

## Cost

These are single simulated runs of 60 s, with 150 relays and 62 streams, before and after pools and the mends that came with them.

| | picture | switches a minute | control kbps, mean | of the busiest relay |
| --- | --- | --- | --- | --- |
| evening, seed 5 | 0.986 to 0.984 | 1.84 to 2.22 | 16.5 to 16.6 | 97 to 97 |
| evening, seed 6 | 0.979 to 0.979 | 2.47 to 3.14 | 17.9 to 18.2 | 114 to 114 |
| evening, seed 7 | 0.970 to 0.969 | 3.07 to 3.11 | 13.6 to 13.6 | 122 to 124 |
| calm, seed 5 | 0.998 to 0.997 | 0.15 to 0.26 | 8.5 to 11.1 | 73 to 108 |

The evenings' extra switches are not traced. Seed 6 gives exactly the same figures without the junior's mend, and without inherited layers.

## Meshes with no pool

This has [since been fixed](bugs/utility-stayed-low-where-no-pool-formed.md) in another way.

With over 24 zones, or a zone with over 100 streams or with a gate's, the stewards bargain as before, and the old bugs remain. A row of 30 roomy zones holds fine ladders beside coarse ones at 91.9%, which is an expected failure.
A tester brought the swing back on real processes in the same way, and with 101 streams of one layer on one more hop.

Nothing has been tried for this yet. Streams with one layer couple no zones, so they need neither join zones into a pool nor count against its size. That would cover these three cases, but not a large mesh of full zones, which must be split into several pools.

## The dip before a start that has waited: still open

Pools do not touch [that dip](what-is-left-of-the-optimum.md#room-for-a-start-that-has-waited). We tried once more to end the wait beside a silent relay before the optimum is due, with `DARK_STARTS_S` at 26.
In four files of `tests/protocol/silence`, 37 cases then failed, most of them tests that no start is squeezed in. So the wait stays.
An `ok` ahead of the cut would leave an admitted stream without its base layer, or overload the group. A refusal would turn away a stream that fits.
