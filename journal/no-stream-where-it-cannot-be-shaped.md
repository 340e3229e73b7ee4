# No stream where it cannot be shaped

## The problem

nftables chooses each packet's class. Three wrong answers followed from that, and in each a stream was reported as `active` while its grant did not hold.

- Another program flushes the firewall.
- Flow offloading bypasses it.
- The operator's own rules need the packet's priority and mark, which carry our class.

## The options

| option | verdict |
| --- | --- |
| Classify streams with eBPF in tc, as the gate does for households | Not built, for the reasons below. |
| Keep nftables, and add a filter in tc for the packets that have missed it | Not built. It is a second classifier with the same gaps, so the rule that was chosen would still be needed. |
| A table that only its owner's socket can change (`flags owner`, Linux 5.12) | Tried by hand. It survives `nft flush ruleset`. But a firewall that was saved with `nft list ruleset` then fails to load, as a whole, while the relay runs. Before Linux 6.9 the table also goes when the relay crashes. |
| Drop or hold the packets that have no class | Not built. Without a clock in tc, a flush beside a dead relay would cut every household off. |
| **A relay carries no stream where it knows that it cannot shape it** | Chosen. It is one more cause for a dead end, `unshaped`, so refusals, stalls and resumption need nothing new. |

The move to tc was expected to end all three. It would not have:

- tc sees a packet after source NAT, and without its sender's MAC address. Streams are matched on both.
- Beside SQM's `ingress` queue there is no `clsact`, so it is nftables that sends packets to our queue at all.
- Offloading in hardware, and offloading to a bridge's port, skip the interface's tc as well.
- Marking packets in tc needs eBPF, so a router without it would need all of today's rules too.

## What a relay can know

| obstacle | evidence |
| --- | --- |
| Rules or a queue that cannot be loaded | The error. |
| Rules that have been removed | The kernel's news. Streams stall if the rules are not back after 2 s. |
| An nftables flowtable | The list of flowtables, as before. |
| Any other offloading in software | Packets with no class reach our queue while the rules are in force. |
| Offloading in hardware | The device counts over twice the bytes that its root queue does. |
| A clash with the operator's classes | A rule notes the address of a stream's packet that has lost either class. |

The counters need over 200 kbps in two readings in a row, since a paused relay and a driver that counts in bursts each spoil one reading. A verdict from packets stands for ten minutes, because stalling the streams may be what ends the evidence.
The tests' kernel has no flowtables, so they imitate both kinds of offloading with a raw socket. No real offloading device has been tried.

A clash is noted only for a stream's own packets, and stops only the streams to that address. My first design took any packet, on the whole interface. A firewall that marks everything and classes only its calls would then have stopped every stream.
The rules that note a clash must be in the classifier's own table. In another, they would take each packet for a clash while only that table was back after a flush.

A relay with no eBPF shapes as before. Beside CAKE it had briefly needed eBPF for the device that a gate uses, and now goes without that device.

## What is left

[A later design](remembering-classes.md) ends most of this.

- **The moment after a flush.** Streams are not stalled at once. On a busy machine the rules were back after 0.16 to 0.22 s with up to 250 streams, in ten flushes, and after 0.3 to 0.9 s with 3,000, in five. Otherwise every stream of the relay would stop for a second or more at each reload of the firewall.
- **The first 5 to 15 s of offloading that no table shows.** Any traffic reveals it, so this is mostly over before the first stream starts.
- **Offloading that the interface's counters do not show.** A relay then sees the same as beside a sender that is idle, whose stream must stay `active`.
