# Senders decide

**The problem.** The project's idea is that a sender adds up the prices on its path and chooses a layer from its own quality curve. At `6a1825c` that
had become decoration. A sender asked for every layer that was worth 0.42 of its cost, and never gave one up. Its own choice set its layer 6 to 17% of the time, and the guards'
planner set the rest. We knew this from an ablation: with senders that always asked for their top layer, the picture hardly changed.

**What we built.** A sender asks for a layer that is worth 0.8 of its cost, and gives up one that has been worth under 0.7 for a second. The rules of policy are now one object,
`Policy`, so any of them can be replaced on real relays. That replaced the private model in which rival allocators used to run ([rivals.md](rivals.md)), and it lets chaos run under a silent or a random policy.

Unless a table says otherwise, its figures are means over seven small valleys in the simulator: four evenings of 90 relays, a rough one, a dense one and one with a single gateway.
They are harder than the full valleys, and 0.1 point of picture is noise. "Sender sets" is the share of the time below the top layer in which a stream has exactly what its sender asks for.

## What a guard must do when senders choose

| guards | senders' thresholds, up and down | picture | switches a minute | sender sets |
| --- | --- | --- | --- | --- |
| limit nobody, so only the kernel's reservations stop a raise | 0.8, 0.6 | 0.862 | 2.0 | 61% |
| the same | 1.2, 0.6 | 0.931 | 2.1 | 88% |
| pass on the raises that fit | 0.42, never down (five of the valleys) | 0.923 | 2.9 | 20% |
| the same | 0.8, 0.6 | 0.956 | 2.7 | 69% |
| the same: **`prices-alone`** | 1.0, 0.83 | 0.959 | 2.3 | 86% |
| the planner, as before | 0.42, never down | 0.964 | 2.4 | 14% |
| the planner | 1.0, 0.83 | 0.961 | 2.3 | 84% |
| the planner | 0.9, 0.67 | 0.965 | 2.4 | 75% |
| the planner: **the default** | 0.8, 0.6 | 0.965 | 2.4 | 63% |

Our first guess was that "prices alone" could mean guards that say nothing at all. That loses 3 points or more. We think the reason is that a stream which asks for more than fits gets its reservation on some
hops and not on others, and that air then serves nobody. So a guard must at least say which raises fit. With that alone, stepping down is worth about 2 points (0.922 against 0.941 on five valleys), because nothing
else takes air from the streams that came first.

With the planner, senders can decide two thirds of the time at no cost. They rarely step *down*, though: once to five times in a run, against some twenty without the planner, which usually swaps
the layer away before the price has moved. We narrowed the lower threshold from 0.6 to 0.7 and the wait from 2 s to 1 s, so that a sender acts first where it alone can know: on a path through several groups, none of which would take the layer for its own
price. `tests/protocol/test_senders_choose.py` shows that case.

## The price law, again

With senders that follow prices closely, we tried the simpler laws once more. Each row has guards that only pass on what fits.

| law | picture | switches a minute |
| --- | --- | --- |
| ours: a multiplicative step on the worth of the first layer that does not fit | 0.959 | 2.3 |
| the textbook's additive step on the excess demand, at 0.25; 0.5; 2; 6 | 0.957; 0.959; 0.954; 0.827 | 2.4; 2.3; 2.8; 6.3 |
| a multiplicative step on the excess demand, at a gain of 0.6; 1.2 | 0.952; 0.925 | 2.4; 3.6 |

At its best step the textbook's law is as good as ours, which we had not expected. But that step is in units of utility, so it is right only for these weights and these numbers of streams. Ours has no such unit, and we kept it.
The third law is much shorter than ours, and with the planner it matched it (0.965). Without the planner it oscillated at twice its best gain, and we left it.

## What became of the planner's parts

| change | picture | switches a minute | kept |
| --- | --- | --- | --- |
| no swaps, with the old senders (five valleys) | about -3 points | | swaps stay |
| no barrier | -0.15 | +0.2 | it stays |
| no rent, with a steeper barrier in its place (ten larger valleys) | -0.1 on evenings, -0.3 at a gateway, at equal switches | | it stays, at 0.25 of the price where it was 0.45 |
| a full switch cost for young streams and for withdrawn requests | -0.2 | +0.2 | the discounts stay |
| no charge in still air for groups that a plan does not cover | +0.2 | -0.2 | deleted, since senders now count those prices |

When the grace before a cut was shortened, the barrier's knee went from 0.97 to 0.955, and it became wider and steeper. That won back about 0.2 point and 0.4 switches. Beyond it we found a plateau. On twelve small evenings, none of these moved the picture by more than 0.15 point:
expecting capacities to return to their means, one switch cost for all streams, weighing 30 raises for 12, a switch cost in the order of cuts (worse, when large), and cutting by price in place of airtime.

## The dip when a deal comes

On some hamlets, utility fell to 90% of the optimum for a second or two, some 11 s into a steady state. A trace showed two causes.

- A guard that had heard the winners' part of a deal, but not yet the rest, made room for them at the cost of streams that were meant to lose nothing. Now a stream claims the layers that it has until its own part comes. That halved the dip.
- The losers step down two or three seconds before the winners can step up. We tried letting the losers go in three turns ([the patch](experiments/losers-in-turns.patch)), which mended one hamlet of four, because a single layer can be 4% of a hamlet's utility.

A deal now needs to gain 0.8% of the utility that it moves, where it needed 0.5%. That spares the hamlet of seed 43 its deal, so it settles in 1 s, where it took 12.6 s. **Three of ten hamlets still dip to about 94% once,** 8 to 10 s into the steady state.

## Presets

Our own presets scored up to 0.04 above the reference valleys of the same names, because they had 8 channels to spread over. They now have 4. On seed 1 at full size, `evening` scores 0.974, `thousand` 0.944, `storm` 0.943 and `rough` 0.922, all within about 0.01 of the reference valleys. `gateway` scores 0.938, which is still about 0.02 too kind.

## Which groups get deals

A group whose largest stream had under 7% of its utility was left to prices. `drop` on seed 3 then settled at 0.987 of the optimum, and `lull` on seed 2 had a picture of 0.976. At 4% they have 0.995 and 0.979, and the busiest relay of `lull` sends 230 kbps
where it sent 200, so we took 4%. More rent, tighter thresholds for senders and more friction in still air did not lift that `lull` to 0.98.

## On whole valleys

Each cell has the picture, and in brackets the switches that a viewer sees in a minute, from one run of a reference valley on seed 7 at `766372e`. Every policy kept every promise about safety.

| policy | `evening` | `hubs` | `gateway` | small meshes with coarse layers that end under 95% |
| --- | --- | --- | --- | --- |
| prices alone: no planner and no deals | 0.973 (1.9) | 0.962 (2.5) | 0.880 (2.0) | 26 of 60 |
| prices and the planner | 0.975 (1.7) | 0.964 (1.8) | 0.893 (2.0) | 5 of 60 |
| **prices, the planner and deals** | 0.975 (1.7) | 0.964 (1.8) | 0.892 (2.0) | 0 of 60 |
| the same, with senders that always ask for their top layer | 0.973 (1.5) | 0.965 (1.7) | 0.891 (1.9) | 0 of 60 |
| the same, with every price at zero | 0.972 (1.8) | 0.965 (1.8) | 0.884 (1.9) | 0 of 60 |
| prices alone, under the textbook's law | 0.971 (2.2) | 0.965 (2.9) | 0.881 (2.3) | 37 of 60 |
| equal bitrates, with no prices | 0.954 (2.2) | 0.954 (2.7) | 0.817 (1.9) | 42 of 60 |

Prices alone carry an evening. The planner adds 0.2 point there and 1.3 at a busy gateway, and saves switches on hubs. Deals matter only in a steady state with coarse layers, where the promise of 5% needs them.
The reverse is also true: with the planner and deals in place, taking prices out costs only 0.3 point on an evening, nothing on hubs, and 0.8 at a gateway. On seeds 1, 2 and 3 of `evening`, prices alone reached 0.971, 0.969 and 0.967.
