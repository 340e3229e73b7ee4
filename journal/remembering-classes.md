# Remembering classes

## The problem

nftables chooses each packet's class, so two wrong answers were left by [the last design](no-stream-where-it-cannot-be-shaped.md).

- **W29.** For 0.2 s after a flush, every packet went in the class that has no limit, with whatever mark its sender had given it.
- **W38.** Offloading with no flowtable was noticed after up to 15 s, and never if the interface's counters missed it too.

Both are packets that have missed the rules.

## The options

| option | verdict |
| --- | --- |
| A second classifier of streams in tc | Not built. It would see packets after NAT and without their senders' MAC addresses, and would have to copy every rule. |
| Pace what has no class, by its mark | Not built. The rules are what clear forged marks, so a flood could pass for base layers. |
| Load the rules again more quickly | Not built. It only narrows the gap. |
| Stall every stream at each flush | Kept for relays that have nothing better. It costs about a second at each reload of the firewall. |
| **Have tc remember what nftables decided** | Chosen. |

`shaping/recall.py` notes the class and the mark of each flow that passes, separately for each of its layers. A packet with no class gets those of its flow. A flow that is new loses its mark and waits in a lane.
The program knows nothing of streams, so no rule exists twice. It holds a lease of 4 s, as the rules do, since a relay that is reloading looks at first like one that has died. The test that wanted packets freed at once now waits for that lease.

| set-up | what holds the packets |
| --- | --- |
| Our queue is the interface's own. | The program, by tcx. That needs no `clsact`, and ends with its process. |
| CAKE or SQM has the interface. | The program also sends packets to the detour's entrance, as the flushed rule did. |
| A plain link has a fence. | Streams keep their classes on the interface. Large packets with no grant are dropped, since an IFB device hands a packet back to where a tc action took it from, and eBPF's redirection does not record that. |
| Linux is older than 6.6. | The same program, as a filter on a `clsact`. The tests imitate that by refusing tcx. No such kernel was tried. |
| There is no eBPF, or SQM is on an old kernel. | Nothing, so the streams stall until 0.5 s after the rules are back. |

The tables come back one by one, and the program stands aside once the classifier's is there. That one therefore waits for the others, for up to 1 s.
A firewall that was saved with our tables brings back old rules for the same 0.2 s. The program takes their classes for true ones, so a newer stream counts as having no grant meanwhile.

Beside a flood with forged marks, three flushes cost a stream no base packet. With the lease withheld, the same test loses some in each of its three set-ups.
Sending 30,000 datagrams through a veth pair cost 12.0 µs each without the program and 12.2 µs with it. Those are medians of eight alternating runs, whose ranges overlap.

### Two wrong guesses

Both showed only when that test was repeated on overloaded cores.

- **A flush is atomic for packets.** It is not. The maps look empty at once, and the chains go on running until each is unhooked. A stream's packets were given a lane in between, and the program remembered that until the rules were back. Five of 54 flushes lost one or two base packets. The classifier's chains are now reached through a map, so they stop when their maps do. None of 160 flushes has lost a packet since.
- **Only the news of a flush mends a detour.** The check every 5 s could come first, and built the whole queue again, which stalled its streams. It now mends only the rule.

Checking the classifier's table last also exposed an older race. A check that fell between the transactions of a large change missed the elements that were yet to come, and had the whole table loaded again, in 20 of 30 runs with 1,000 streams. Such a check now counts for nothing.

## Offloading

The program counts the packets that it finds with no class, and tells forwarded ones from a local raw socket's. So 8 kbps of them are now enough, where 200 were needed. Until the verdict, they are held to their flows' classes.
The counters are read every 0.9 s while streams leave the relay. The reading every 5 s stays, for drivers that count rarely.

Hardware that hides packets from its own router cannot hide them from the next. A relay that passes on over four times what was reported counts the stream by its neighbour's MAC address, and sends that number back in an ordinary report. The neighbour compares it with its own count, and allows for 2,000 packets in queues.
The first version compared it with a count from before source NAT. A port forward that gave other packets the stream's port would then have stopped every stream on the interface. That was found by reading.
Letting the next relay judge alone was rejected, since a report that is lost looks like one that was never sent.

| offloading | stalled after, s | before |
| --- | --- | --- |
| in software | 2.5 | 5 to 15 |
| in hardware | 2.6 | 5 to 15 |
| 35 kbps that are forwarded past the rules | 1.9 | never |
| unseen by any counter of the home | 4.2 | never |

Each is one run of `tests/radio/linux/test_unshaped.py -rP`. They imitate offloading with raw sockets, a tc filter, and a bridge that forges the home's frames. No real offloading device has been tried.

## What no design avoids

- **The first seconds.** One reading with no class is also what a flush gives before its news has been read, and one with too many bytes is what a driver gives that counts in bursts. After a busy spell, packets that the next relay counts may have waited in a radio.
- **Hardware offloading that nothing shows.** In one history the sender is idle, and the device counts framing or retries that its queue does not. In the other the stream is offloaded. The counters agree if the device counts under twice the queue's bytes, or none of the offloaded ones. A relay next door decides between them, unless it sees nothing either. Across a gap or a radio that rewrites MAC addresses, the same packets could have come from another router. An idle stream must stay `active`, and a refusal would have to cover every relay.
