# Closing in on the optimum

**The problem.** The first version scored 0.960 on the reference `evening` and 0.993 in a calm. The goal was 0.975, with no
more than 1.8 switches a stream-minute.

**Where it goes.** With the optimum's own prices, the loss splits exactly into air left unused and air given to the wrong
stream. In points of picture, on seeds 1 and 3:

| air unused | streams under their fair layer | over it | streams in their first 5 s | overload and thinning |
| --- | --- | --- | --- | --- |
| 2.6, 3.3 | 0.6, 0.8 | 0.1, 0.1 | 0.1, 0.1 | 0.1, 0.1 |

We had guessed that new streams were a third of it, and that trunks were the bottleneck. It is unused air in villages: priced
groups run about 6% under their limit. A cut takes effect in a second, and a raise in three or four.

**Method.** Three random searches (125, 125 and 61 finished runs of `evening`, over three seeds), each with a regression. The
residual was 0.06 to 0.08 point. Pictures here are against the LP bound, which reads about 0.2 point low. The table gives the
change from one end of the range to the other.

| design or constant | range | picture, points | switches | kept |
| --- | --- | --- | --- | --- |
| margin for fading | 0.3 to 1.8 deviations | -0.3 | -0.4 | see below |
| bonus for held layers | 13% to 110% | -0.2 | -0.4 | 75% |
| a start asks for the median layer of its home's other streams | off to on | +0.2 | 0 | yes |
| more margin when capacity is above its mean | 0 to 0.6 | 0 | 0 | no |
| no raise for a while after a cut | 0 to 3 s | -0.3 | 0 | no |
| more friction for small layers | power 0 to 1.3 | -0.2 | +0.1 | no |
| cut small layers first | power -0.2 to 0.8 | +0.1 | 0 | no |
| push out a layer only if it pays, size and all | off to on | -0.1 | 0 | no |
| raise the budget for every offer, ahead of the ask | 0 to 2.5 s | +0.1 | +0.2 | no |
| rising capacities travel without delay | off to on | +0.1 | 0 | yes |
| offer freed air only to the next in line | off to on | 0 | -0.2 | yes; 11% fewer bytes |
| and claim it at once, ahead of the ask | off to on | +0.3 | +0.3 | no |
| a bonus for layers that are asked for | 0 to half | -0.1 | +0.1 | no |

The designs that lost are in [experiments/](experiments/).

**The herd.** When no constant mattered, we watched one group. Freed air was offered to every stream that would fit in it, all
of them asked, most were turned down, and the winner changed with each ripple. A row now names the group that its stream is
waiting for, and there its next layer takes room like one that is asked for. We expected a point from this, and got fewer
switches and bytes.

**A margin that leans.** Where base layers take most of a group, 1% of its air is several percent of what is left to
allocate. The margin is now scaled by the square of the share that base layers leave. Picture and switches:

| margin | `evening`, seeds 1 and 2 | 260 streams on 150 relays, seeds 1 and 2 |
| --- | --- | --- |
| none | 0.968, 2.1; 0.964, 2.6 | 0.850, 1.5; 0.830, 1.5 |
| 1.3 deviations | 0.966, 1.8; 0.962, 2.1 | 0.831, 1.3; 0.807, 1.1 |
| **3 deviations, leaning** | 0.966, 1.8; 0.963, 2.1 | 0.852, 1.5; 0.826, 1.4 |

It went up to 4 deviations when guards stopped [waiting out overloads](the-hold-protocol.md).

**What bounds it.** Everything that gained picture cost switches, at about 0.7 point for one switch a minute. The unused air is
what it costs to follow a capacity that moves 4% a second with whole layers of 1 to 8% of a group, while never being over for
2 s and changing each stream about twice a minute. Claiming ahead reached 0.969 on seed 1 at 2.25 switches, and on seed 2 it passed the
ordinary bound of 2.5. Tuning could not reach 0.975. Two changes of design came next:
[raising from hop to hop](raising-from-hop-to-hop.md), which also has a model of the bound, and [who may push whom](who-may-push-whom.md).

**The bonus in a calm.** A bonus of 75% would let early streams keep air from better ones for ever. It falls after 6 s of
calm, and returns after 20 s, because without it layers of equal worth kept trading places, and left holes as they did. On
252 small calm meshes the mean share was 0.9785 with the bonus always on, and 0.980 to 0.981 with it falling to 5 to 17%.
Allowing no trades at all after 20 s did a little better on 32 others (0.994 against 0.992). We did not take it: a group that
is itself calm must still make room when a fade ends elsewhere on its streams' paths.

About one small calm mesh in twenty still ended under 95%. [calms.md](calms.md) has the causes, and their cures.
