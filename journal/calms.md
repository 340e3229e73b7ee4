# The last 5% in a calm, by trades

[Deals](deals.md) have replaced this design. It is whole at `e326bc1`.

**The problem.** Chaos broke `optimum` about twice in 5,000 runs, and the independent check found small crowded meshes at 87% and 90% of it. To see it more
often we froze chaos's meshes into calms: no faults, no fading, and every start in the first 8 s. Of the 204 with 25 starts or more, 11 were under 95% at some time after 30 s.

We had put it all down to the greedy fill. Reading the worst cases showed three causes, and the largest was another.

1. *Prices cycled.* Where a layer is a large share of a group, no price clears it. The price crossed the bonus for held layers, two streams
   swapped, and it went back, every 3 to 9 s for ever.
2. *Holes stayed empty*, because the only layers that fitted were worth too little to be wanted.
3. *A large step was left out* for small ones that were denser, and worth less in all.

| on those 204 | mean share | under 95% | least |
| --- | --- | --- | --- |
| before | 0.982 | 11 | 0 |
| want every layer | 0.987 | 9 | 0 |
| prices stand still once settled | 0.993 | 6 | 0.67 |
| both | 0.994 | 6 | 0.67 |
| **both, and trades** | 0.999 | 1 | 0.93 |

**Trades, not a knapsack.** An exact knapsack in each group would have overlapping groups choose different fillers, and each cut what the other kept. A trade keeps the common
order, and only puts one skipped step first. A step's value is its worth times its airtime, which is its utility when one price makes the bid.

A stream is only invited to a trade. Nobody is cut until it asks, and it asks only when every group on its path has invited it. Two versions failed first. In one, an
invitation to a stream that was being cut hid the cut, and the trade that needed it never ended. In the next, two groups invited the same streams by turns: 38 switches a stream-minute in one mesh. A stream that a group has
turned down is now not invited again in that round.

**On 999 other meshes**, of any size, the mean is 0.9985 and 8 are under 95%, the least at 0.80. None is short by more than one layer. These seeds
chose the bonus while trading (6%; with 13%, 12 were under 95%), so they are not quite fresh. What is left needs two streams to move at once, or two groups to agree on a trade that each values differently.

**Thawing.** A price that stands still is wrong once something changes out of the group's sight, as [a review](protocol-review.md) showed. Its cure, to thaw on a shift
in the price's error, brought the cycles back: the independent check saw a settled calm fall from 98% to 93% after 37 s. Groups settle at different times, and took each other's last moves for news.

| on 715 meshes, and the review's 50 forks | under 95% | a switch after 30 s | forks that broke `optimum` |
| --- | --- | --- | --- |
| thaw on any shift | 16 | 14 | 0 |
| no thaw, but rows tell when their path is disturbed | 7 | 0 | 24 |
| **both, ignoring shifts in the first 6 s, and a bonus of 75% once settled** | 8 | 1 | 0 |

Rows alone fail because the group that must give way is often one step further off. On 685 meshes that no choice had seen but that of the bonus, the mean is 0.996, 9 are
under 95%, one of them by more than a layer, and 3 switch after 30 s.

**One more.** Chaos's seed 300710 was none of these. A start whose witnesses were cut off held two layers for 40 s, while it waited to be saved. It now falls to its base layer after 7.5 s.

## Trading can make things worse

In the independent check's third round one calm of nine had 99% of the optimum before it traded, 83% while it did, and 94% when it settled. Prices
still move during trading, under a small bonus, and a stream that loses by that is not invited back. We froze six of that check's meshes, of up to about 90 streams,
and ran each in 8 orders of starts ([the patch](experiments/trade-at-standing-prices.patch)).

| prices move until; trading | mean of 48 | under 95% | least | of 704 small meshes, under 95% |
| --- | --- | --- | --- | --- |
| **14 s; from 2 to 14 s, as it is** | 0.973 | 4 | 0.82 | 6 |
| 7 s; from 2 to 14 s | 0.965 | 3 | 0.49 | 5 |
| 8 s; from 2 to 18 s | 0.975 | 3 | 0.81 | 5 |
| 8 s; from 8 to 18 s | 0.975 | 1 | 0.81 | 4 |

The last looks best, but the counts are small and its worst case is no better, so it never went in.
