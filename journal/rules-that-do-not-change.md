# Rules that do not change

## The problem

Every grant rewrote all of the relay's nftables rules, with the streams in anonymous maps. A transaction is atomic, yet [packets lost their marks](bugs/packets-lost-their-marks-while-rules-changed.md).
The likely cause is that the kernel empties an anonymous set while a packet may still be in the rule that uses it. And the work grew with the number of streams.

## What each change gains

Single runs in namespaces, with `marks.py` and `data_plane.py` in [experiments/gate](experiments/gate).

| | 1.1.0 | now |
| --- | --- | --- |
| packets that lost their mark, in 400 to 500 changes | 69 of 3.3 million | 0 of 2.8 million |
| among 3,000 streams: one grant | 155 ms | 10 |
| one start | 199 ms | 30 |
| one thin | 219 ms | 42 |
| 30 grants a second: the relay, and `tc` with `nft` | 99% and 4% of a core | 21% and 12% |
| forwarding a small packet | 12.4 µs | 14.7 |

- **Named maps** gave the first row. Streams are elements, and a rule changes only when a new combination of fields appears. The tables for the border and for demotion work the same way.
- **Working only on changed flows** in the plan, the elements and the classes gave the rest. A property test compares that with working from nothing.
- Most of what is left is starting `tc` and `nft`, and waiting for `nft` to exit after a deletion. The prototype's netlink batches took 0.013 and 0.03 ms. Only the lease and the classes' counters use netlink so far.

## Fragments

Only a datagram's first fragment has ports, so the others escaped their stream's class: 3,040 kbps passed on a grant of 1,000.
Loading connection tracking would reassemble them, but it drops traffic when its table is full. So the first fragment's class is noted in a map for a second.

`nft` 1.0.6 failed on three ways of writing that. It cannot parse `frag id` in a map's key, it aborts on filling a map with a key over 16 bytes, and it has too few registers to hash the interface's name
with two IPv6 addresses. The key is therefore a hash of the addresses and the ID.

## Seeing traffic

`tc` accepts an interface's altname and nftables does not, so such an interface was never shaped. The relay now resolves the name. To catch whatever else hides packets from the rules, it also checks
that its beacons, or else a probe, reach the control class. That check found its first bug at once: the names had been resolved in the wrong namespace.

## Films at later relays

A later relay used to guess a film's packets from its address, so two films to one address shared a queue. The whole `match` now travels with the stream, and every relay uses the same flow as the home. Each film's queue is sized by the rate that it is sure of, so that together they hold 0.5 s of the link.
