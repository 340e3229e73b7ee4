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

## A wobble that stops

Five of 194,300 chaos runs fell under 95% of the optimum more than 30 s into a steady state.

One (912803997) was a plain mistake. A group is left to prices if its largest stream has a small share of its utility, and we compared the largest stream's utility *within its reach* with
the utility of the layers *held*. One heavy stream held a layer that fitted only at the measured capacity, so a group of five streams looked fine-grained and never had a deal. Both sides now count only layers within reach.

In the other four, the run had been prolonged to wait for a late answer, and its links had stopped wobbling. 20 s later they were counted on in full, the extra 2% allowed a better deal, and its losers stepped down before its winners could step up.
Two steady states are judged then: the old one goes on, and a new one without wobble, which has a higher optimum, begins with the last wobble.

| run | the old layers, as a share of the new deal | the dip |
| --- | --- | --- |
| 912302131 | 98% | 93% |
| 910900352 | 96% | 94.7% |
| 913205990 | 71% | 53% |
| 910604872 | 54% | 0 |

| design | result |
| --- | --- |
| A bonus of 2.5% for the layers of an old deal, as it was | It weighs the gain against the streams that move, and the promise weighs it against all. So it struck the first two deals, which no promise needed. |
| Never count a link in full until something else has changed | Our first guess, since we had overlooked the second steady state. It has no dip, but 910604872 then stays at 54% for good, which is worse than a dip of half a second. |
| A firm capacity that is the lowest reading less twice the spread of the readings | Not built. By our sums it would mend 910604872, whose links wobble by 0.4%, and not 913205990. But a wobble that grows within its 2% would then force a cut, and that is the more likely case on a real radio. |
| **A cluster keeps its layers while they have 96% of the best deal, if all its new claims are late** | Chosen. It mends the first two, and a late deal is now struck only where the promise demands it. |

**No design can mend the class of 913205990.** Take two streams of which only one can have its upper layer. The better layer fits in a link's present capacity, but not in 1% less.
If the relays choose it, the next wobble may force a cut, and the other stream cannot step up until that sender has stepped down. If they choose the poorer one, the wobble may stop. The better layer is then due within 30 s, and
again one sender must step down first, because a raise may never overload a group. Either way utility is zero for a moment, in a steady state that is over 30 s old. The relays cannot know which future comes, so we
guard against the wobble that goes on. The two runs still fail, and `tests/lab/chaos/test_past_failures.py` keeps them as strict expected failures.
A third run, 1550000493, has since dipped in the same way on a commit in between.

We first said the same of 910604872, and a reviewer showed that to be wrong. Its better layers fitted all along, at 94.1% of the lowest reading, and only our margin of 2% kept them out.
A smaller margin would mend that run, and would bring the same dip to a run whose wobble grows.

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
