# Trying the new gate

A model that wrote none of it tried the gate, the stated tree, the radios' readers, the history and bookings on real processes, from the documents and `--help`. The commits tried run from `7d8193da` to `27186a83`.
Everything ran on six cores of a machine of 32 whose load was 20 to 100. The scripts are not kept.

## The network

A gateway stands before a plain core router, two towers and four sectors, all in network namespaces. Each radio is a token bucket with a plain queue of 300 kB, and carries a third as much upward. The internet is 20 ms away.
The tower Hill (70 Mbps) has sectors of 24 and 30. The tower Vale (38) has sectors of 22 and 26. The only description of them is a `network.json` and a `ShapedDevices.csv`, at 95% of those rates.
Of 48 households with scattered addresses, 27 are busy: 16 players, 6 downloads of 1 to 8 connections, 5 calls of 0.9 Mbps each way, and 2 that browse. Two of the calls share a household with a download.
After 60 s, the sector of 24 Mbps falls to 9.6 and Vale to 21, for 40 s. Later three households upload. The players, downloads and calls are those of `benchmarks/sectors`.

**A wrong start.** The first six evenings shared three cores, and even the fixed tree's calls waited for 2 s. They were thrown away, and a later one with radios and no wait is left out of the table for the same reason: its video was 0.89 of the fixed tree's when dry. An evening needs about one core.
Later runs still had pauses of 50 to 250 ms that hit all sectors at the same instant, under the fixed tree too. So these runs can neither confirm nor refute the target for a call's delay.

## Against a fixed HTB tree

Each column is one evening beside its own fixed tree, except where a radio's column shares the tree of the same TCP. The seeds change only the households' addresses and the players' start times.
"No wait" means that pings bypass the radio's queue, as under fq_codel, so that only the radio's figure shows a fade. Other packets still share one plain queue there, which is harsher on calls than fq_codel.

| | target | Cubic | Cubic, IPv6 traffic | Cubic, 1,048 listed | BBR | BBR | BBR, radios | Cubic, radios, no wait | BBR, radios, no wait |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| video when dry | 1.1 | 1.04 | 1.08 | 1.05 | 0.99 | 1.03 | 0.99 | 1.06 | 1.00 |
| video in the sector's fade | 1.7 | 1.84 | 1.76 | 1.57 | 1.60 | 1.70 | 1.72 | 1.64 | 1.57 |
| video in the tower's fade | 1.7 | 2.19 | 2.08 | 2.27 | 2.25 | 2.20 | 2.19 | 1.92 | 2.15 |
| frozen in the fades, s | no more | 0 | 0 | 2.6 | 1.4 | 0 | 2.8 | 3.7 | 1.9 |
| the fixed tree's, s | | 14 | 35 | 26 | 28 | 15 | 15 | 35 | 15 |
| bytes of a faded sector | 0.9 | 0.99 | 0.99 | 0.98 | 0.97 | 0.97 | 0.97 | 0.95 | 0.94 |
| downloads when dry | 0.75 | 0.91 | 0.87 | 0.92 | 0.98 | 0.92 | 0.93 | 0.83 | 0.91 |
| a call's worst loss in 15 s, % | 1 | 0.1 | 0.3 | 0 | 0.1 | 0.5 | 0.2 | 0.4 | 2.5 |
| a call's worst added p95, ms | 50 | 131 | 123 | 94 | 167 | 185 | 138 | 219 | 257 |
| the slower fade is followed, s | 2 | 0.6 | 1.2 | 0.5 | 0.4 | 1.3 | 3.4 | 3.5 | 4.4 |
| 90% is in use again, s | 5 | 2.5 | 1.5 | 2.3 | 2.3 | 3.0 | 3.5 | 1.0 | 1.8 |

The fixed tree's calls lost 13 to 37%. Told of each fade, it gave 1.19 and 1.71 Mbps of video where the gate gave 1.30 and 1.87.

Video when dry missed its target in all eight, and video in the sector's fade in four, with a fifth at 1.697. The bytes of each sector also miss under a faded tower: Vale's sector with the downloads got half of what the fixed tree's plain queue let it take from the other, while the two together got 98%.

## What else was run

| subject | method | result |
| --- | --- | --- |
| radios' figures | Net-SNMP at each tower. The figure is twice too high, or stops, or is 10 s late, or sticks at its faded value. One evening each, and two more after the fix. | The first two did no harm. See finds 9 and 10. |
| the history | Four minutes with a fade, a weak station, a plan of 4 Mbps and uploads. Relay and gate are restarted before the questions. Three runs. | `why --at` and `worst` named the sector and its minutes. A download's rates were within 0.2 Mbps of what it received. `worst` promised 99% from doubling, and doubling gave 96 to 99%. |
| a booked meeting | Two Jitsi-like and two HLS-like viewers of 2.5 Mbps join 11 busy households on 24 Mbps, after both programs were killed. Four runs, over IPv4 and IPv6. | Nobody froze, and UDP lost 0.2% at most. With no booking the players froze for 10 and 16 s, and UDP lost 5%. A download in the viewer's own household froze it for 34 s, as documented, and one UDP viewer lost 1.1% in that run. |
| admission | Starts against a tower, its sectors and bookings, also after a kill and with no gate. | All answers were right. |
| kills, pauses, restarts | Of the gate and the relay, on a full sector with a call and a layered stream. About 45 faults. | Finds 1 and 2. Since their fixes the sector stays full. While the gate is away the radio's queue fills, and a stream can lose a base packet or two. |
| reloads | New households, sectors, towers and rates, a renamed sector, half a file. | Find 13. |
| the kernel's rules | A flush of the firewall; deleting the root queue, the hooks or the gate's device; SQM's two queues already there. | Find 5, and find 1 again when another root queue was put in. The rest cost at most one base packet. |
| a full disk | Both programs run and restart on it. | Shaping went on. A booking was refused with the reason. The restarted relay's stream waited for room. |
| an upgrade | The relay and gate of `017e4e53` with a stream, a cap and old settings, stopped once and killed once. | The stream and its cap survived, and households kept their link. That commit's Python example, adapted to send layered UDP, was the sender in all of these runs. |
| odd routers | Clocks that step, jitter of 40 ms, one slow household, no answers, 2% loss, an outage of 12 s, a flood of 30 Mbps, NAT, a rate stated 30 times too high. | All were handled. |
| LibreQoS's files | Its examples, and 29 odd files, through `airfare check`. | Four odd files were refused, each with its cause. So is its example for version 3, whose rows have 13 cells under 15 headings. |
| two gateways | They meet at a relay whose hop of 20 Mbps is full. | Four downloads got equal shares when dry, in a fade and after it. Find 6. |
| a relay at a tower | It is installed, killed and restarted under load, between fades. | No base packet was lost. Find 18. |
| `make outside` | 36 runs, at seeds 771 and 913, on cores that were 90% busy. | 20 kept every promise, 11 were only late, 4 were called wrong and 1 hung. See the last section. |

## Finds that were fixed

| | what happened | on the next try |
| --- | --- | --- |
| 1 | After a relay's restart, the gate learned 0.2 Mbps on a healthy sector of 16. A call lost up to 61%, and a stream was preempted. It happened in 4 restarts of 5. | 0 of 10 |
| 2 | While the gate was paused, the relay's own learner held the sector to 2 to 8 Mbps, and a call lost 12 to 26%. | 15 to 16 Mbps, in 5 of 5 |
| 3 | In a fade from 16 to 1.5 Mbps the gate undid its cut, and a stream was raised to 2 Mbps. | The limit holds. |
| 4 | When all households began to answer pings late, the sector fell to 3 Mbps for 8 s. | 15 Mbps |
| 5 | Deleting the gate's device dropped every packet for 1.7 s. | One base packet is lost. |
| 6 | With one of two gates dead, the other's households were priced down to 0.5 Mbps each, and the unmanaged one took 13. | 3.7 Mbps each |
| 7 | With 3,000 listed households, a gate took over 45 s at 90% of a core to start, and shaped nothing meanwhile. | It shapes at once, on 11% of a core and 70 MB, with 300 silent radios. |
| 8 | An observing gate blamed a tower for its sector's fade. The first fix made it blame the sectors for their tower's. | Both are named rightly, in one run. |
| 9 | A late figure held a sector down for 13 s after its fade. | 1.3 to 2.8 s |
| 10 | A stuck figure held a sector at 37% of its rate. | 68% in the first 20 s |
| 11 | The history called a weak station's limit its plan, and ranked a call that lost nothing among the worst off. | Both are right. |
| 12 | `why` counted 35 busy households of 15 during a meeting. A refusal did not name the booking that caused it. `doctor` passed damaged bookings. | All are right. |
| 13 | A reload that put a new backhaul above a full sector lost a call 25 packets. | None is lost. |
| 14 | A gate that restarted in a fade never learned it again while three streams kept the queue full. They lost up to 21% of their base packets. | It learns again. They lose about 1%, or less, in the 27 s from the gate's stop. |
| 15 | The map showed a load of 0% and no sector while one was full. | Its author fixed it. It was not looked at again. |
| 16 | A stream to a viewer that had gone turned active again. Linux deletes failed neighbour entries once its table has 128, and a missing entry was taken for an answer. | A test that flushes the entry passes. |

## Finds that are open

They are in [the known issues](../docs/known-issues.md).

| | what happens |
| --- | --- |
| 17 | With no ICMP timestamps and a faded upward link, downloads fell to 1 to 3 Mbps. They now hold, but a call loses 7 to 28%, against 2 to 3% with no shaper. |
| 18 | With a relay at the tower, the gateway's tools do not show a sector's fade. |
| 19 | Two minimums of 12 Mbps on a sector of 15 cost another household's call 20%, and 80% in a fade. |
| 20 | A household that is unlisted, or listed on the wrong sector, takes three to six times a neighbour's share. |
| 21 | Three streams' upper layers took 5 of a faded sector's 5.5 Mbps, and a call lost 96%. |
| 22 | Smaller ones: a call's delay beside a meeting, the capacity that a fade is said to have begun from, `doctor`'s advice about a radio, `check` on a lone gateway, and prices' slow start. |

## The runs of `make outside` that failed

| run | at `304b185f` | what it is |
| --- | --- | --- |
| `rules-in-the-kernel` | the same loss | A fault of the lab. Packets from an IFB device did not cross its air, apparently because of their flag to skip a tc action. With one action on the way, the run keeps its promises. |
| `two-starts-in-one-loss` | the same | The known case of a rival that is silent for over 23 s. |
| `fade-on-the-eighth-hop` | late by 0.23 s, once | The sender was up to 0.35 s late in 2 fades of 7, each with a pause of 1 s on the way. |
| `greedy-viewer-through-a-fade` | the same | The viewer's stream has one layer, so it is preempted where the run expects a lower grant. It was not traced. |
| `start-behind-a-lost-start` | the same | The run kills a home's only neighbour, and then waits for that home's start before it revives the neighbour. The start waits, as documented. |

## What was not tried

Real radios, CAKE and fq_codel (the kernel has neither), half-duplex airtime and shared channels in a stated tree, OpenWrt's and RouterOS's readers, the packages under systemd, real Jitsi or players, and speeds above 100 Mbps.
The gate and the relay did run with only their units' three capabilities, though as root.
