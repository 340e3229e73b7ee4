# Deals that survive a wobble, with one search and no limit of 82 groups

**The problem.** [The promise about the optimum](../docs/promises.md#while-neighbours-can-talk) had been tightened to a strict 5% even in a calm whose capacities wobble by up to 2%. Any change of
capacity ended a calm, so such a mesh never had a [deal](deals.md): the first lumpy valley that we tried ended at 0.92 of the
optimum. Deals also reached into a dozen files, used three searches, and left a stream in over 82 groups to prices.

## Which capacity to deal with

The optimum gets a wobbling link's lowest capacity over 1.02. So *any* reading from within the calm, over 1.02, is both safe and enough. The
difficulty is that no relay knows when the calm began: a request at the far end of the valley begins a new one.

| rule | why not |
| --- | --- |
| Keep the first reading until one falls outside its band. | That reading may be from before the calm, and then a late wobble cuts a layer. |
| The highest reading of a sliding window. | It moves with the wobble, and each move may change the deal. |
| Each guard works it out from what it has heard. | Guards then disagree on whether a group that is just full is contested. |
| **The link's guard publishes it. It follows the last 10 s for the first 20 s of steadiness, and then moves only if it is wrong.** | Chosen. |

Only the last was built. A new figure, or a cap, no longer ends a calm: the old deal stands until the next is worked out.

| the lowest share of the optimum from 30 s on | mean | least |
| --- | --- | --- |
| lumpy, lopsided and wobbling, seeds 1 to 100 | 1.000 | 0.998 |
| three hamlets | 0.999 | 0.998 |
| a still valley of 600 relays; the same with a trunk that drops and returns | 0.999 | 0.999 |

**What no rule can do.** A link that has been exactly constant for 30 s must be used in full. If it then steps down by 0.5%, a full group must be
cut within 2 s, and the better layers to put in its place take longer than that. So a link whose wobbles are over 20 s apart can cost a dip of a
few seconds, and so can a slow drift.

## One search

The sets are drawn knapsacks, against an exact solver's bound. "Skewed" has 60 streams in 3 groups, with weights a hundredfold apart. The table has the
least share of the optimum, from a cold start.

| | 30 of 6 streams | 12 skewed | 15 lumpy, of 25 | 2 towns of 300 | 2 lumpy, of 300 | seconds for 300 |
| --- | --- | --- | --- | --- | --- | --- |
| beam, then polish, as it was | 1.000 | 0.995 | 0.999 | 0.996 | 0.993 | 0.14 |
| [plain annealing](experiments/plain_annealing.py) | 1.000 | 0.897 | 0.981 | 0.991 | 0.980 | 0.2 |
| force, make room and refill, accepting no loss | 1.000 | 0.926 | 0.969 | 0.992 | 0.986 | 0.3 |
| the same with a falling threshold, and choices blurred twofold | 1.000 | 0.926 | 0.988 | 0.992 | 0.986 | 0.3 |
| **the same, blurred eightfold, as built** | 1.000 | 0.995 | 0.999 | 0.994 | 0.985 | 0.25 |

We expected plain annealing to do, since it had matched the beam before. It fails where one huge step must be swapped for many small ones: by the time
that the small ones have settled, it is too cold to move the huge one. Refilling within the move mends that, but only if chance can overrule the greedy choice.

The old search was a little better on large clusters, and twice as quick. The new one is one idea in one file, and starts from the layers that are held, which
on a large cluster are already close to the best.

## More stakes than fit in a datagram

We first kept a stream's tightest stakes and left its other groups to the guards. On three one-channel meshes of 24 relays, where streams had about 70 stakes,
keeping 35 gave 0.941, 0.942 and 0.980, against 0.985 or more with all of them. So outlooks and claims now travel in pages of 32. Two meshes of 30 relays, with up to 358 and 122
stakes a stream, reach 0.990 and 0.998. They are costly: 227 and 66 kbps of control for the mean relay, over their first minute. The bound is now 2,048 contested groups on one path.
