# Riding out short silences and slow hops

Five wrong answers took a base layer that fitted, or called a break by the wrong name. All figures are from the simulator.

## A hop that slows down both ways

**The problem.** Whatever a round trip took beyond 360 ms was charged to the way home. So one hop of 1.1 s counted as 2.02 s, and its stream stalled.

**The rule.** A pong tells its sender's clock. Compared with the quickest round trip so far, that shows how much the way home has changed. The result is never more than the old estimate.

| option | result |
| --- | --- |
| Half of the round trip | Not built. A queue toward the home would count at half its length, which is the bug that the old rule had mended. |
| The clock in the pulse that rides with a pong, and a poll of every busy hop each 20 s | It needed no new field. But the extra datagrams made four tests of bursts late, which have no margin. |
| Compare with the lowest estimate so far | Jitter and lost copies only ever lower that, so it drifts toward optimism. |
| A drift of 1 ms a second, as leases assume | Three hops of 0.4 s fell to the base layer after a minute, and seven of 0.25 s stalled within 15 s. |
| The clock in the pong, the quickest round trip, and a drift of 0.1 ms a second | **Chosen.** A pong is four bytes longer. |

**What no design avoids.** Take an admitted stream, and a relay that has just restarted, whose first round trip to its next hop takes 2.2 s. In one history each way takes 1.1 s, and the stream must get its base layer.
In the other the way home takes 2.0 s, the neighbour's clock differs by another 0.9 s, and the next link fades under the base layer. Then no preemption could be in time, so the stream must not be running.
Every datagram has the same content and arrives at the same local time in both. An admitted stream cannot be refused, and to wait is to stall it. The same holds long after a quicker round trip, since a slow shift of delay between the directions looks like the clocks' drift.

## A start that was refused as too far

A start on 1.40 s was refused once, among 44 relays that had just booted on overloaded cores. An idle hop keeps its last measurement, and the start's own round trip, which was the second opinion, is slow on such cores too.
Hops that are slow at the boot and one pause of 0.5 s reproduce that with four seeds of four. The start now waits for up to 3 s while its hops are measured again, and its own round trip is no longer used. So a route that is slow only toward the home is refused too, as documented.
A true refusal comes up to 3 s later. If the relays' own delays keep a route over 1.44 s for that long, the start is still refused, and the reason is then true.

## A relay that is silent for a moment

**The problem.** A silence of 1.05 s broke every path, and the paused relay then started afresh, which broke them again. A sender stalled itself after the same time.

**The rule.** The failure detector is unchanged, so stewards are replaced as soon as before. But at its timeout an admitted stream only falls to its base layer. It stalls 1.75 s after the neighbour's last datagram left, less the way home.
A relay that carries streams starts afresh only after that time too. A sender falls to its base layer after 0.75 s, and the home lets it wait for up to 1.75 s, as far as its leases last.

Runs with a stall, of seven moments, on four hops:

| hops | paused relay | 0.9 s | 1.1 s | 1.3 s | 1.5 s |
| --- | --- | --- | --- | --- | --- |
| 3 ms | the home, before | 2 | 7 | 7 | 7 |
| 3 ms | the home | 0 | 0 | 0 | 2 |
| 3 ms | any other | 0 | 0 | 0 | 2 to 3 |
| 150 ms | the home | 0 | 0 | 2 | 4 |
| 150 ms | the next | 0 | 0 | 0 | 6 |
| 150 ms | the fourth hop's end | 3 | 7 | 7 | 7 |

A pause begins up to 0.35 s after a heartbeat, so the stalls that remain follow silences that [the proof](which-wrong-answers-no-design-avoids.md#w25-a-starved-relay-stalls-streams-on-whole-routes) covers.
Eight pauses of 0.9 s in a row on eight slow hops stall 2 runs of 12, against about half.

**What it costs.** A crash near the home is reported up to 0.7 s later. A preemption that a paused relay holds is later by as much, and a cut of upper layers is not.
The saved chaos run 304600116 has become late with its own seed. With twelve seeds of loss it is late with ten, and was with eight before. Simulated evenings were not compared.

**Wrong guesses.**

- The sender's fall and return first kept their grant's version. But a program that applies only higher versions would have ignored both. A grant above the base layer now leaves seven versions spare.
- Every relay first carried on through a pause of 2.1 s. After 2 s, a home then resumed a stream on an offer that had waited in its socket, and stalled it again. A steward that did so after 1.3 s, in a crowd of starts, made 50 of them late instead of 3. That was not traced further. A relay with no stream has nothing to lose, so it starts afresh as before.

**What is left.** A burst of 100 starts at a home that takes 16 ms for each event no longer stalls anything. But among 60 relays that take 8 ms, 4 seeds of 40 still stall, as before, all at the hub with 19 neighbours.
With [fewer datagrams to a starved relay](experiments/fewer-datagrams-to-a-starved-relay.patch) 2 of 40 do, which is within the noise, so that stays out.
Ending the intake of datagrams by the clock was not built. The heartbeats that stayed in the socket would make the hub give up on its neighbours instead, unless the failure detector knew of them.

Two more faults showed only after the rule was in use. A relay also waited when its neighbour said that it could not hear it, so a link that failed one way at 5% loss stalled after 3.16 s in 1 run of 25. It now waits then only if it has been held up itself.
And a starved home that lost power just as a pause ended had let its sender wait on a lengthened lease, for 3.2 s in all.

## A cut behind a sender's queue

The sender's fall to its base layer ends this too. It comes with the first heartbeat that is over 0.8 s old, or after 0.75 s without one, so a queue of 1.1 s no longer holds up a cut for its whole length.
A shorter queue delays a cut as one more hop would.

## `preempted` before `stalled`

1,400 simulated cuts behind queues never showed it, nor did 700 at the commit of the report. The cause was in the Linux radio, which the simulator lacks. The report's own set-up is not recorded, so this is a reproduction, and not a replay.

A radio with no counters sends probes, and a queue toward the home delays their receipts. That passed for congestion, and took the link down to its base layers. A cut then made every probe count as lost after 2 s, which preempted the stream 2.7 s after the cut.
The stall took 3 s or more behind such a queue. A queue of 2.5 s preempted with no cut at all. A probe now counts as lost only when a later one has arrived.

A radio's own counters can still show that nothing gets through, before the neighbour's timeout. The capacity has then been measured under the base layer, so `preempted` is true.
