# Classes for thousands of households

## What the kernel costs

Adding a class walks all the others. For six batches of 500 households, with three classes each on one device, it took 0.16, 0.47, 0.69, 0.97, 3.5 and 6.5 s. So half as many classes cost a ninth as much.

| option | why it was or was not chosen |
| --- | --- |
| All classes ahead of time | 18,000 of them hold the network lock for 20 to 100 s after each start. |
| No parent class for a household | Its plan would hold only by measurement, half a second late. |
| Several HTB roots | The links of one tree must be in one. |
| **Each class when it has traffic** | A download needs two classes at once, in place of six. A busy household's others follow at 20 a second. |

The writer adds 25 households at a time, so a cut never waits behind many. 3,000 households that draw at once have their classes after 6 to 15 s, on a busy machine. The old test's minute probably also came from its light traffic, which fell under the rate at which a household counted as busy.

## What else that showed

- **A slow gate failed open.** On overloaded cores a step took all of its half second, the reports got no turn, and the lease ran out. Steps now take 30% of the time at most, and come every 2 s at least.
- **A tunnel's packets passed unshaped** between the decision to give it a class for bulk and the kernel's having that class.
- **A ceiling of 5 Mbps measured 7.3 because the gate had not started.** On a quarter of a core it took up to 8 s to start, and the household had 13.1 Mbps until then, and 5.0 from the next second or two. The test now waits for it.
- **Shares were equal for seconds after a start,** since 133 kB had queued at the relay, and the gate's margin of 0.3% took 11 s to drain that. After a start or a lapse it now sends 15% less for up to 1.5 s.
- **A list of over 300 had no tree until it had traffic,** so no idle household answered probes, and `python -m benchmarks.tree` could not start. That rule was older than lazy classes, and is gone.

## The control loop's cost

The target is 20% of a core, and it is missed. In a profile of `python -m benchmarks.tree`, the step had 52% of the gate's time, sending probes 13%, and reports 10%. With no kernel, a step for 900 busy households took 45 ms, and 53 ms with the rules for minimums and calls.
Building reports only when they are due, skipping idle directions, and a higher threshold for the garbage collector left the busy gate at 40% of a core in one run, against 33 to 43% before those rules. The machine's load was 30 to 40, and the changes were not measured apart.

Probing lightly loaded links as seldom as idle ones saved nothing, since the others take their turns. But all 30 fades were then followed within 0.7 s, against 6.8 s. In a tree whose links are all well loaded it changes nothing.
