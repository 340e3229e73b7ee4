# Raising from hop to hop

**The problem.** [Most lost picture is unused air](closing-in-on-the-optimum.md), and a raise took three trips: an offer to the
home, an ask back, and after the echoes a confirmation to the home. We had blamed that delay without knowing its price.

## What is possible

[`frontier.py`](experiments/frontier.py) plays a greedy controller that sees every group two hops late, has the optimum's own
prices, and never disagrees with itself. Picture against the LP bound, and switches, on `evening`, seeds 1, 2 and 3:

| a raise takes | margin of 2 deviations | of 4 | of 2, and a price of 0.03 on each switch |
| --- | --- | --- | --- |
| 2.8 s, as it did | 0.972, 1.9; 0.968, 2.3; 0.966, 2.1 | 0.968, 1.7; 0.965, 2.0; 0.963, 1.9 | 0.966, 1.3; 0.965, 1.6; 0.960, 1.4 |
| 1.8 s | 0.975, 2.1; 0.972, 2.5; 0.970, 2.3 | 0.972, 1.8; 0.969, 2.1; 0.967, 2.0 | 0.969, 1.3; 0.968, 1.6; 0.963, 1.4 |
| 0.6 s, the trip home alone | 0.980, 2.4; 0.978, 2.8; 0.976, 2.5 | 0.976, 1.9; 0.974, 2.3; 0.972, 2.2 | 0.973, 1.4; 0.973, 1.7; 0.969, 1.5 |
| no time | 0.983, 2.5; 0.981, 3.0; 0.980, 2.7 | 0.978, 2.0; 0.977, 2.4; 0.975, 2.3 | 0.976, 1.4; 0.976, 1.8; 0.971, 1.5 |

A second is worth 0.3 to 0.4 point. And 0.975 with 1.8 switches is about what this controller gets when raises take no time at all.
It is a greedy one, so this is evidence and not a proof. Letting it wait out overloads for a second gave 0.4 point and 0.2 to 0.4 fewer switches,
but that second is [not ours to spend](the-hold-protocol.md) on a long path.

## The design

Offers now travel both ways, so each hop knows the least on the path and raises its hold unasked. A hop may then hold what the
home has never heard of, so versions had to go from hop to hop too: each hop keeps what it has reported until the hop upstream says that it
counts on less. The home's list of unanswered ceilings went away.

From the last guard's offer to the sender, a raise now takes 1.4 s (the mean of 400): 0.5 s until every hop knows, 0.3 s more for
echoes, and 0.55 s home.

| `evening`, seeds 1, 2 and 3 | picture (LP bound) | switches |
| --- | --- | --- |
| by way of the home | 0.964, 0.959, 0.956 | 1.67, 2.15, 1.97 |
| **from hop to hop**, with an early budget (below) | 0.970, 0.964, 0.962 | 2.14, 2.75, 2.44 |
| the same without it, and with a wider margin | 0.966, 0.961, 0.960 | 1.80, 2.22, 1.99 |

That is less than we hoped: about 0.2 point at equal switches. The rest came from [who may push whom](who-may-push-whom.md).

## What did not help

| design | result | patch |
| --- | --- | --- |
| an early budget: start the echoes on a hop's own offer, before the others agree | +0.06 point in a regression of 144 runs, +0.05 later | `budgets-ahead` |
| announce a budget before there is room for it | +0.07 point; the slowest starts of `thousand`, with the early budget too, went from 3.8 to 5.5 s | `budgets-ahead` |
| plan every 0.03 s, not every 0.15 to 0.5 s | +0.02 point, for about a quarter more time to simulate | none needed |
| hold a layer inside the margin, and confirm it when the margin is free too | 0.1 to 0.3 point worse, in a draft of the model; not built | |
| the optimum's own prices, fed to the real protocol | +0.1 to +0.2 point, so better prices are not where the loss is | |

Runs of one scenario differ by about 0.1 point, so the first three are within the noise.
