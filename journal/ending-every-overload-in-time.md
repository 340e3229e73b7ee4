# Ending every overload in time

**The problem.** Six known wrong answers were overloads that outlasted 2 s, and a seventh had no mark. [Earlier rules](deadlines-for-cuts.md) had given every stream a deadline, but each left an exception where keeping it seemed too dear.
The aim was one rule with no exception: **at a stream's last moment, whoever cannot be sure that the overload will end takes the cut that is sure to end it.** This page says what each exception really cost, and what is left.

All figures are from the simulator, with one run for each seed. The towns have 150 relays and 75 streams, and are cut short at 70 s (seeds 1 to 3). Runs of nearly the same code differ by about 0.03 of picture there, and once by 0.09.

## What it costs

| | evenings of 120 relays: picture | switches a minute | control, kbps | towns 1 to 3: picture | switches a minute |
| --- | --- | --- | --- | --- | --- |
| before | 0.977, 0.970 | 1.8, 2.0 | 5.0, 4.8 | 0.908, 0.679, 0.906 | 3.5, 7.3, 4.7 |
| all the rules below | 0.978, 0.972 | 2.0, 2.1 | 5.4, 5.3 | 0.890, 0.730, 0.915 | 5.5, 8.9, 5.0 |

So the picture is the same within the noise, and a town has a quarter more switches. The second row also has other changes of the same day. While every reading that might overload was urgent, the second evening took 5.8 kbps.

## Pinning in every overload (W15)

The exact rule had cost a town a tenth of its picture, and we had blamed real overloads.

| variant, in town 2 | picture | switches a minute | pins | longest real overload, s |
| --- | --- | --- | --- | --- |
| as it was, with slight overloads exempt | 0.735 | 5.2 | 76 | 0.82 |
| no pins at all | 0.738 | 5.8 | 0 | 0.81 |
| the exact rule | 0.594 | 11.7 | 586 | 0.80 |
| and a margin of 1.5 or 3 deviations | 0.572, 0.578 | 7.7, 7.9 | 353, 435 | 0.31, 0.16 |
| the exact rule, with raises dated at their arrival | 0.720 | 10.1 | 308 | 0.96 |
| and a margin of 1, 2 or **3** deviations | 0.633, 0.710, **0.729** | 7.0, 6.2, **5.0** | 221, 96, **111** | 0.86, 0.33, **0.16** |

The fourth row gave the cause away: it had hundreds of pins and almost no overload. A steward dated a cut at its arrival, but a raise at once. So when it lifted a pin whose cut was still travelling, it counted those layers twice, saw an overload in the past, and pinned again.
Dating both at their arrival won back the picture. That let a junior steward wait too long when a raise crossed a fall. We first counted a raise at once again, unless its own stream's cut was on the way, but town 2 then had 236 pins and a picture of 0.62. Such an overload is now dated from the fall. The margin then won back the switches. It applies only where an overload would pin, and never in still air.

We also tried dating cuts without the 0.05 s that they may be late by. A steward then saw moments at which a sinking group fitted, which it never did.

## A guard's stale load

A new sweep (`python -m tests.protocol.zones.falls`) found overloads of 2.08 s with no fault at all, in 2 of 120 meshes. The steward was three or four hops away, so only the guard could be in time.
The guard took the fall for harmless, since it is told of its group's load only in steps of 0.06. The step for a rise now shrinks to 0.01 as the group fills, and the guard assumes the highest load that its news allows.
It also no longer leaves a slight overload to the steward until the answer is overdue. It does so only for a wobble, through which the optimum is promised.

## A lost report (W9)

We first designed a lease: a far stream would keep its upper layers only while every busy rival is heard. Seven hops from a sender, that lease is 0.47 s long. It needs three heartbeats a second between all rivals in earshot, and each lost one would pin.
We also weighed having the guard stop its own streams, which breaks the first promise. Neither was built, because [a review](which-wrong-answers-no-design-avoids.md) accepted a proof instead: the same datagrams can be lost by chance in steady air, where a cut misses the optimum.

The proof covers only what no surviving copy could have prevented, and we wasted 0.3 s more than that. A lost change was sent again only after a round trip and the delay of its acknowledgement. An urgent one is now repeated every 0.1 s.

| hops from the steward to the sender, with the report lost for 0.7 s | 5 | 6 | 7 |
| --- | --- | --- | --- |
| before, s | 2.15 | 2.31 | 2.49 |
| now, s | 1.75 | 1.93 | 2.08 |

On simulated 802.11, the repeats took a lossy village's control traffic from 0.22 of its air to 0.37. A relay in crowded air now repeats nothing, which gives 0.29, and 0.23 against 0.27 with another seed. So the bound above is not met in crowded air, nor among relays that take turns, and **that stays wrong.** Repeating only on links that carry streams was not tried.

## Stragglers (a dying steward, and W14)

A stand-in needs six hops to learn of a rival that is three hops away, and three more to reach it. A copy of the books at each guard would save six of those, but would have to follow every start and every fade. We did not build it.
The streams on the faded link can always make room, though. So a stream whose preemption will be late now counts first, and the lowest ranks that can be reached give way until it has stopped. In the known case a stream is off for 4 s, in place of an overload of 0.06 s too long. That is what putting the deadline before the rank means.

| tried | result |
| --- | --- |
| The lowest rank gives way at its own last moment. | A far stream gave way needlessly, before the news that a stand-in had been quicker. It now waits until the nearest sufficient streams have no more time. |
| Any stream whose contact does not answer is a straggler. | 19 tests had needless preemptions, since that stream's own steward had stopped it. Only starts are now. |
| Any steward makes room, dated from the first of several falls. | Three of 2,000 runs of chaos had needless preemptions. Only the steward at the fade does so now, for a sender over 0.6 s away, and dated from the latest deep fall. |

On fresh seeds of the sweep, no overload was late in 300 runs with a dying steward, nor in 100 each with no fault, a second fall or a burst of loss. One of 100 with a paused relay was late, because a stand-in left office before its own near stream's last moment. It now decides before that.
Five of those 700 runs had a preemption out of rank. In the one that we traced, a stand-in had to decide 0.3 s before it could hear that its steward had been in time.
A last sweep of 120 seeds with each of the five troubles had nine such runs, and three late overloads. One had a second fall that needed a preemption, and one a report that was lost for 0.8 s. **The third stays wrong:** its steward died, and every sender was five hops away, so the stand-in learned of its rivals too late to stop even its own streams. Only the copy of the books would end that.

For W14 we drew 200 runs, with ways round of four and nine hops, a crowded or slow relay, either rank higher, and the fade 0.3 to 1.5 s after the loss.

| rule | late overloads |
| --- | --- |
| every relay passes on a start's fate | over 50 |
| and preemptions and promises are flooded too, and a silent start is a straggler | 26 |
| and floods begin after one round trip, and a straggler is dated from the fall | 6 |
| **the same, but floods wait 0.2 s more, as before** | 12 |

The quicker floods also began after an ordinary lost datagram, and each set off a search.
All twelve have a way round of nine hops, and the fade at most 0.8 s after the loss. The news takes 0.6 s to be missed, and then has nine hops to go. **That stays wrong,** since flooding every such letter at once would be quicker. In a town that would about double the control traffic, by our estimate.

## A starved home (W22)

Pinning all 400 streams of a starved steward did end the overload in time, but the step took so long that all of them stalled. No rule that touches each stream can be enough, since the processor can be slower still.
Senders already fall to their base layers when a heartbeat is late. So a home whose cuts are queueing now says that in its heartbeats, which costs the same for any number of streams.

| 400 streams, on a sixtieth of a core | before | now |
| --- | --- | --- |
| a rival's link fades | an overload of 5 s | 1.2 s |
| its own link fades | all streams stall | 1.2 s, and none stalls |
| a link two hops on fades | not run | 1.2 s |
| 100 streams must be preempted | not run | 2.2 s, and all stall |

The second row also needed a guard that sorts its layers with fewer calls, and sends its cuts in slices. The first version ended the arrears too soon, since cuts that came in a quiet moment were queued as ordinary work.
**The last row stays wrong.** A preemption names its stream, so the home must rank them all and tell each one. Senders that knew their ranks could be sent one threshold.

## Three fades on two cores (W11)

`make outside SEED=232027 ARGS=bad-air` on two cores again had no late overload, in 51 faults. It had one preemption out of rank, two late starts, and 94.6% of the optimum for a few seconds, which were not traced.
But the simulator shows such overloads, with 24 relays, 60 streams, and three deep fades within half a second (`test_slow_valleys.py`).

| time for each event | late overloads | the longest, s |
| --- | --- | --- |
| 2 ms | 1 of 12 | 2.1 |
| 5 ms | 4 of 8 | 2.5 |
| 10 ms | 4 of 4 | 5.6 |

In the runs that we traced, a preemption waited for processors. In one it was decided after 0.5 s, by the stream's own home, and reached the sender 1.6 s later. So W11 is probably what is left of W22, and the two now share a line.
`experiments/rush-preemptions.patch` gives preemptions a slice of their own in every step. It brought one of five late runs in time, which did not pay for a third kind of priority.

## A paused relay on the eighth hop

`fade-on-the-eighth-hop` pauses a relay for a second, just as the cut reaches it. The hop before it falls to the base layer once a probe is unanswered, 0.87 s after the last heartbeat. On eight hops of 180 ms it would have to do so after 0.49 s, which is at the first lost heartbeat.
So this is the proved limit of a paused relay, by the same argument as for a lost report. `test_grace.py` now has the case and its bound.
