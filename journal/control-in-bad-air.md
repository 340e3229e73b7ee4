# Control that survives bad air

**The problem.** On ns-3's 802.11n, 20 to 45% of broadcasts are lost beside video. One lost heartbeat made every listener probe, four times over, and one lost
delta made each ask for a repair. In a cell of 16 relays that took 41% of the air. The aim is 5%, with no false silences, and no promise weakened at 180 ms a hop and 5% loss.

## Two designs

**Fixed long timeouts** probe after three lost heartbeats and give up at 2 s (`experiments/fixed-long-timeouts.patch`; it keeps the rest of what follows).
**Measured timeouts** keep the promised times, and spend only time that is shown to be spare: what a fast hop saves, or what air beyond the promised loss forfeits anyway.

In the fluid simulator, with each direction deaf in bursts of 30 ms (`tests/protocol/transport/bad_air.py`). Each cell has the datagrams that a relay sends in a second, and then the stalls in a stream-minute. The
path was watched for 20 minutes and the cell for 40 s, beginning 30 s after the loss did. One seed.

| mesh, hop | design | 5% loss | 10% | 30% | 50% |
| --- | --- | --- | --- | --- | --- |
| 4 hops, 150 ms | before | 8.5, 0.20 | 11, 0.40 | 18, 3.65 | 23, 5.50 |
| | fixed | 4.6, 0 | 4.7, 0 | 6.3, 0.05 | 10, 1.05 |
| | **measured** | 9.0, 0 | 12, 0.10 | 15, 0 | 19, 0 |
| 4 hops, 15 ms | before | 7.8, 0 | 11, 0.15 | 18, 2.05 | 24, 5.80 |
| | fixed | 4.6, 0 | 4.6, 0 | 4.9, 0 | 6.8, 1.35 |
| | **measured** | 5.1, 0 | 5.6, 0 | 7.7, 0 | 10, 0 |
| 16 in earshot, 150 ms | before | 25, 0 | 41, 0 | 81, 0.75 | 112, 3.19 |
| | fixed | 2.9, 0 | 3.8, 0 | 15, 0 | 39, 0.19 |
| | **measured** | 4.9, 0 | 6.8, 0 | 21, 0 | 45, 0 |
| 16 in earshot, 15 ms | before | 16, 0 | 29, 0 | 73, 0 | 110, 1.31 |
| | fixed | 2.9, 0 | 2.9, 0 | 5.5, 0 | 16, 0.19 |
| | **measured** | 3.2, 0 | 3.5, 0 | 4.9, 0 | 8.0, 0 |

Fixed timeouts are simpler and send less. But one crash on eight hops of 180 ms then takes 3.44 s to stall a sender, against 2.49 s, which breaks the promise. So we chose measured ones.

## On ns-3

Control's share of the air, as each step was added. Other parts changed meanwhile, and runs differ by a point or so.

| step | cell | ring | chain | village |
| --- | --- | --- | --- | --- |
| *capacity fixed at 0.7 of the claim, which overloads the village; seconds 15 to 30* | | | | |
| a neighbour with no stream is probed after three lost heartbeats | 2.9% | 2.9% | 2.2% | 23% |
| fast hops get half the copies and quick retries, and boards repeat their last news | | 1.3% | 1.0% | 11% |
| *capacity learned; seconds 20 to 40* | | | | |
| the same | | | | 9.6% |
| a crowd's answers to a read ride on their boards | | | | 9.1% |
| a round trip that was measured at boot is measured again | | | | 7.1% |
| five repeats in place of three, and six lost heartbeats | | | | 7.3% |
| *seconds 30 to 60* | | | | |
| a gap in a board gets a heartbeat's time to close, and small news waits 0.12 s | 1.8% | | | 5.3%, 6.9%, 5.9% |

The last row has seeds 1, 2 and 3 of the village. The second village took 2.5%. None of those five runs had an outage.

**The village misses the 5%.** Broadcasts at the rate of the heartbeat are about half of what is left. The rest is unicasts, which cost as much each, where we had expected half: answers of idle
neighbours, which a read [cannot skip](reading-idle-neighbours.md); probes of next hops; and flows with their acknowledgements. The village of 100 was not run.

**There is no fixed ceiling.** A busy relay still beats every 0.35 s, so about 40 of them in earshot take 5% with heartbeats alone. We designed a token bucket, shared out by the number in earshot, and did not build it. Cuts
assume that a new layer reaches every rival within 1 s, and a bucket would break that just where there are most rivals. Control is charged to a group only through the capacity that its links learn.

## Wrong guesses

- **That lateness measures loss.** At first every overdue heartbeat counted toward patience. With 160 ms of jitter and only 5% loss, a third of all lapses then earned some, which could have put off a stall that was promised. Now a
  datagram counts only if it is later than jitter can explain.
- **That lost heartbeats are enough to measure it.** The doubts that they cause are themselves signs of life, so at 50% loss the count stayed low for 45 s. A probe that is skipped now counts too. A paused relay answers
  every probe in the end, so a pause is not taken for loss. A sudden loss of 50% still stalled the stream once before patience had grown.
- **That six copies 15 ms apart are safe.** One burst took all six of an all-clear every few minutes. The last two now follow at 0.1 and 0.2 s.
- **That link-layer acknowledgements are signs of life.** A kernel sends them for a relay that has died, and a bridged radio shows none. We did not use them.

## Processor time

Half of all datagrams are copies, and half of all facts come by a second way that changes nothing. Both are now turned away early. On an `evening` of 150 relays, from second 20 to 45, relays took 9.6 s against the 8.5 s of
`557a160`, the two running side by side on one core. Before that the same comparison gave 10.7 s against 8.2 s, but the planner changed in between, so the gain is not all ours. The first 25 s, in which every stream starts, took 39% longer when last measured, and
the bytes up to second 45 are 21% more. Most of that is polls and their answers, which now include idle neighbours.
