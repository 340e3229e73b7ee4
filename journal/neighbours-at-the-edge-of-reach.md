# Neighbours at the edge of reach

**Question.** A budget can rise only when every neighbour of the link's two ends has answered a poll. On 802.11 some neighbours can barely be reached. With fast fading,
control traffic more than doubled, and took 23% of the air in village 1. Even in still air, one start waited 33 s. Whom must a relay wait for, and how?

**Answer.** Two relays let each other go if the signal is weak, either misses most of the other's beacons, and no route needs the link. For the rest, a read that holds up a base layer asks again
after each round trip. [docs/mixed-meshes.md](../docs/mixed-meshes.md#faint-neighbours) has the rule.

## Asking again

The start that waited 33 s needed an answer from a neighbour at -81 dBm, which sat beside two busy senders. About one datagram in twenty reached it. Its own
datagrams all arrived, so it never counted as silent, and it was polled only every 0.42 s, which is the round trip of a slow hop.

| polled again | mean wait of a start, s | % control in village 1, settled |
| --- | --- | --- |
| every 0.42 s | 1.07 | 4.3 to 5.0 |
| after each round trip | 0.63 | 4.5 to 7.8 |
| **after each round trip, while a base layer waits** | about 0.75 | 4.5 to 5.5 |

The waits are means of three evenings, and the last row's are of other evenings than the first two. Sending a datagram for up to three readers to each of them, so that Wi-Fi
retries it, did not shorten the wait, and raised control by a sixth (`experiments/unicast-to-three-readers.patch`).

The quicker polls changed the timing of a test that races two guards, and it found an overload. A receiver's read had given up after 2 s on a neighbour that was newly heard and alive, but
whose board had not yet come, and the receiver had then echoed its guard's budget. A read now waits for such a neighbour.

## Whom to let go

A prototype dropped any relay of which fewer than 6 of the last 16 beacons had arrived. It cured the doubling, but it took every stranger for faint at first, and ran only in ns-3. Dropping
a neighbour also drops its conflicts from the groups, so the rule must never drop a real rival. Two of our rules did.

| a pair is let go when | % control under fading: village 1, village 2 | what went wrong |
| --- | --- | --- |
| never | 23.2, 12.5 | |
| both miss two beacons in three | 17.3, 9.8 | It is slow to decide. |
| either does (`experiments/faint-in-either-direction.patch`) | 12.5, 8.6 | The middle one of three busy links lost sight of both of its rivals, at -65 dBm. |
| both miss half | 15.3, 9.7 | A saturated ring of five lost over half of its neighbours, and switched layers 5 to 13 times a minute. |
| the same, and both signals are under -78 dBm | 14.5, 9.6 | Agreement is slow, since it must cross the faint link. |
| the signal is weak, and either misses half, judged on about four beacons | 9.3, 6.6 | A weak neighbour that lost only a fifth of its beacons came and went. |
| **the signal is weak, and either misses two in three, judged on about eight** | 14.7, 10.8 | Under fading it still about doubles control. |

Each figure is one evening. Without fading, control takes about 8% and 5.5%.

Our wrong guess was that lost beacons mean distance. On a busy channel they mostly mean collisions, and a relay's worst rivals are the very ones whose beacons it loses most. Only
the signal's strength tells the two apart, and nl80211 gives it for every station.

## Letting go sooner

Village 1 still spends just over 5% of its air on control. Its relays go on dismissing and readmitting weak neighbours for the whole minute, about six changes a second, and each is announced to the relays around.
We tried lower thresholds on `65364ff`, and kept none.

| a relay is lossy from this many missed beacons for each one heard, and clear under | % control in village 1, settled | what went wrong |
| --- | --- | --- |
| **2 and 1** | 6.1 on seed 1 | |
| 2 and 0.4 | 6.1 on seed 1 | It changes nothing. |
| 1.25 and 0.25 | 4.1 on seed 1 | A link that has mended takes over 20 s to count again. |
| 1.25 and 0.7 | 4.7, 5.2 and 4.5 | Three evenings that we played both ways all missed an aim, where one did before. In one, a fade preempted seven streams. |

With the last, control under fast fading fell only from 14.7% and 10.8% to 13.3% and 8.7%. One evening's figures vary too much to prove the harm, but base layers matter more than half a point of control.
