# Air in advance, so that a raise needs no echo

**The problem.** Raises that are under way are the largest loss of picture: about 1.2 points on `evening` and 6 on `gateway`. A raise takes 1.4 s from a guard's decision to the sender. Sampling every
pending raise ten times a second showed where that time goes:

| a raise is waiting for | `gateway`, two seeds | `evening` |
| --- | --- | --- |
| the echo of a link's budget | 32% | 21% |
| its own news, down the path and back | 28 to 39% | 43% |
| rivals' budgets to fall, after a cut or a raise that was taken back | 20 to 26% | 24% |
| anything else | 9 to 14% | 12% |

About half of all raises are taken back before they reach the sender.

## The design

If every stream of a group enters it through one guard, that guard can keep the group's sum alone, and needs no agreement with anyone. We called it the group's *sponsor*.

- Each link of such a group announces up to 3 Mbps more than it holds, and has that echoed in advance. Together the budgets are then far more than fits.
- The sponsor raises a stream if the airtime on *all* of the stream's links fits beside all that it holds, and says so in the `Ask`. Later guards then raise their holds without looking at the group's budgets.
- A link whose streams come another way is a stranger. Whoever sees a stranger's budget goes back to the usual rule, and so does everyone while a base layer waits.

It is safe by the usual argument: the link that wrote its budget last has seen all the others, so either it knows of the stranger or it is the stranger. A model of two sponsored links and a stranger has no
failure in 2.2 million states, and fails when the stranger is ignored. A change of sponsor starts a new round, which the model does not explore.
[The patch](experiments/air-in-advance.patch) has the design and the model, in 160 lines.

## What it gave

On one small gateway, raises took 0.95 s in place of about 1.4 s. Each cell has the picture against the relaxed optimum, and the switches a stream-minute.

| | `gateway`, 8 valleys | `evening`, 6 | `thousand`, 6 |
| --- | --- | --- | --- |
| **as it is** | 0.909, 1.97 | 0.9635, 2.20 | 0.9255, 2.30 |
| with sponsors | 0.910, 2.80 | 0.9642, 2.28 | 0.9258, 2.36 |
| with half as much in advance | 0.909, 2.94 | | |

That is 0.1 point at most, for 0.8 more switches and a tenth more control traffic on `gateway`. So it is not in the relay.

We had expected more than a point there. But a raise that waits is also being tested: if the air falls meanwhile it is taken back, and no viewer sees it. Quicker raises reach the viewer, and are then cut. Leaving out the
echo altogether, which is unsafe, shows the most that any such design can gain under our policy: 0.8 point on `gateway` for 1.1 more switches, and 0.2 on `evening` for 0.6 more.
On `evening` a fifth of the streams run against the grain, so few groups have a sponsor at all.
