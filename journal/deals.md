# Deals: the last 5%, by search

**The problem.** [Trades](calms.md) left a tail. The independent check saw a calm settle at 93.7% of the optimum after it had been at 99%. On 200 frozen meshes of its kind, 11 were
under 95%, the worst at 82%. Each cure had been one more rule (a bonus while trading, a list of those turned down, a price that stands, a thaw), and each had only thinned the tail.

## How far must one look?

Our next idea had been to judge a trade by utility over every group that it touches. We tried its best case on paper first
([the model](experiments/neighbourhoods.py)): each neighbourhood is solved exactly, and the best plans that share no group are carried out.

| on those 200 | mean share | least | under 95% |
| --- | --- | --- | --- |
| prices alone, 6 s into the calm | 0.943 | 0.50 | 87 |
| trades, as they were | 0.988 | 0.82 | 11 |
| one group at a time, 3 rounds | 0.995 | 0.80 | 5 |
| all the groups of one stream, 1 round | 0.997 | 0.92 | 1 |
| the same, 3 rounds | 0.999 | 0.92 | 1 |
| **the whole cluster, as built** | 0.9999 | 0.998 | 0 |

So that idea would not have been enough. The wider one needs plans to be agreed all or nothing, which we reckoned at 6 s a round, and still has a tail.

The same model showed the way out. Leave out the layers that do not fit even alone, then the streams that are left with no choice, and the groups in which all fits. What
remains falls into small **clusters**: 16 streams on average on these meshes and 41 at most, and at most 114 on the reference valleys of 250. One can be solved whole.

| who solves it | why not |
| --- | --- |
| an elected relay | It would send far fewer bytes. But it is a controller, with an election to get right when relays die. Not built. |
| **every home, on the same claims** | Chosen. Nothing is agreed, as in link-state routing. |

A deal only reorders the layers. Holds and cuts are as they were, so a wrong deal can cost picture, and no other promise.

## The search

An integer solver would add 20 MB to a relay. The table has the least share of the optimum; "skewed" is 100 drawn knapsacks of 60 streams in 3 groups, with weights a hundredfold apart.

| | the 200 | reference calms | skewed | a town of 303 streams | seconds for one reference valley |
| --- | --- | --- | --- | --- | --- |
| annealing | 0.999 | 0.999 | | 1.000 | 1.6 |
| a beam of 256, with no prices | 0.894 | 0.840 | | | 0.3 |
| a beam guided by prices | 0.999 | 0.999 | 0.77 | | 0.2 |
| with a wider range of prices | 0.999 | 0.999 | 0.85 | | 0.3 |
| with half the beam spread over all utilities | 0.999 | 0.999 | 0.976 | 0.960 | 0.3 |
| **then polished by local search** | 0.999 | 0.999 | 0.991 | 0.987 | 0.5 |

Real meshes made the first beam look finished. Only drawn knapsacks showed that one huge step sets a price at which everything else looks worthless. Exact clearing prices, group
by group, did not help (0.85), and nor did a beam four times as wide on the town. Rounding shares against the stream cost up to 4.5%, for round rates often fill a group exactly.

## Wrong guesses

Most of these came from a second reader, who built meshes to break it.

| we thought | but | so |
| --- | --- | --- |
| Claims can be dropped when their cluster falls apart. | It does so at every change, and all came again: 15 kbps a relay with a change every 8 s. | They are kept for 60 s, and one that is unchanged stands again: 8 kbps. |
| A cluster that is too large can be left to prices. | On a road of 400 hops, where a link fits one of two streams, prices gave 45%. Layers pushed each other out for ever. | A home deals the part that it has, and a calm no longer lifts the rule on pushing: 100%. |
| Guards agree on a group. | A link to a dead relay is known only to some, and the sum that named a group was the same for other pairs of the same ends. 4 of 700 meshes never had a deal. | It is named by a checksum of the links that carry something. |
| 48 stakes are plenty. | 3 of 8 meshes of 16 to 24 relays on one channel had more, and two stayed at 84% and 92%. | A stake is smaller, and 79 fit. It is still a limit. |
| The API had vetted every ladder. | Qualities 400 orders apart, or rates that round together above the base, ended a home 7 s after the start was saved. | Both are tests. |

The old design stopped prices to end their cycles, and then needed thaws. Under a deal they can cycle as they like, so all that is gone.

## What it gives, and what it costs

On 1,274 meshes that no choice had seen, as the lowest share of the optimum from 30 s on. Trades are `e326bc1`, and deals `fa295a1`.

| meshes | design | mean | least | under 95% | a switch after 30 s | switches a stream, from 6 s into the calm |
| --- | --- | --- | --- | --- | --- | --- |
| 400 of the independent check's kind | trades | 0.9885 | 0.69 | 18 | 6 | 0.28 |
| | **deals** | 0.9999 | 0.998 | 0 | 0 | 0.17 |
| 617 of chaos's, frozen | trades | 0.9978 | 0.77 | 7 | 2 | 0.09 |
| | **deals** | 0.9999 | 0.995 | 0 | 0 | 0.06 |
| 257 after crashes, pauses, splits, caps and fades | trades | 0.9914 | 0.78 | 11 | 5 | 0.18 |
| | **deals** | 1.0000 | 0.999 | 0 | 0 | 0.10 |

The last switch came 24 s into a calm at the latest. The independent check's 39 calms, on real processes, were all at 0.999 or more. Meshes that were built against deals were used to
mend them, so they prove less. Before the polish, roads of 30 to 400 hops had 0.958 or more (trades: 0.77 to 0.98), and the two towns 0.955 and 0.998 (0.92 and 0.93).

**It costs bytes** where the air stands still and clusters are large. On the small meshes above the two designs are within 3%, and a fading evening has no calms.

| mean kbps of a relay (the busiest) | trades | deals |
| --- | --- | --- |
| a still valley of 250 streams, with a start or a stop every 25 s | 2.5 (52) | 6.8 (98) |
| the same, every 2 s | 2.9 (62) | 9.5 (136) |
| the first minute of a still valley of 1,000 streams | 9.1 (186) | 43 (398) |
| for scale: a fading evening of 250 | 6.4 (124) | 6.5 (125) |

The first three were measured before stakes were made smaller. Each claim reached a relay about four times over, since neighbours on different channels get their own copies. Passing them along a tree would save most of that.

**Where it is no better.** Clusters of over 320 streams are dealt in parts that need not agree. Before the polish, three still valleys with such clusters had 0.993, 0.997 and 0.992 of the optimum, where
trades had 0.996, 0.999 and 0.992, and 3 to 6 switches after 30 s, where trades had none.
