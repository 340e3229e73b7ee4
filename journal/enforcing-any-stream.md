# Enforcing any stream

**The problem.** A grant protected only marked UDP. Through three enforcing relays on 20 Mbps links, a viewer of the origin who was granted
7,350 kbps received 288 beside four TCP downloads. An interface with CAKE was not enforced at all, any household could mark its way to the
front, and one port over 65,535 failed the whole `tc` batch.

**nftables picks the class; `tc` only queues.** We had [turned nftables down](enforcing-grants-with-tc.md) as a second tool. But u32 cannot
rewrite a mark without an action that our test kernel lacks, and a gate needs counters by household. Flows that name the same fields share a
hash table, and the tables are tried narrowest first, so prefixes may overlap. Interval sets would refuse some overlaps, and a rule for each
flow costs every packet a walk; we built neither. The table is replaced whole, which leaves no state to get wrong, and is slower:

| streams at a home | build all rules | one thin, median of 30 | slowest | one thin with u32 |
| --- | --- | --- | --- | --- |
| 1 | 124 ms | 31 ms | 41 ms | 2.2 ms |
| 250 | 134 ms | 40 ms | 56 ms | 2.4 ms |
| 700 | 189 ms | 55 ms | 72 ms | 2.6 ms |
| 2,000 | 452 ms | 95 ms | 116 ms | |

These are on a busy machine, and u32's were not. They are within the 0.3 s that a cut leaves.

A change of an adaptive stream's rate touches only `tc`. If the kernel refuses the table, the rule at fault is found by halving, and left out.

**The selector stays at the home.** We meant to carry it along the path. But a relay on the way can do nothing with a TCP stream except put it
ahead of other traffic, and for that the home's mark is enough. So the protocol is unchanged, and only the saved session grew. The price: the last
relay cannot count what arrives. For TCP the home's count is as good. For layered UDP there is no delivered rate.

**Beside CAKE.** The usual way to an IFB device is a `clsact` filter, but SQM always has an `ingress` queue, and the two exclude each other. So the
detour is an nftables egress rule. We use it only where the root queue is taken, since a detour to a device that someone has deleted drops
everything. It passes beside SQM's own set-up on Linux 6.1 and 6.12, under QEMU.

**A short queue must split offloaded packets.** One of 64 kB never fits in a FIFO of 15 kB. TBF is the one FIFO that segments, so each stream's
queue is a TBF whose rate limits nothing.

**The result**, in the case that `make test` now runs: three relays, four downloads behind a gate, and a film granted 7,350 kbps. The film settles
within 10% of that. In one run the downloads were granted 3,200, 2,500, 2,500 and 2,500, and received 3,246, 2,546, 2,534 and 2,418.

**What surprised us.** nftables 1.0.6 did not treat `udp sport != 443 udp dport != 443` as two tests, and a packet to port 443 passed it. We
suspect that it merges neighbouring fields. They are now two rules.

**Not measured.** Any TCP but BBR on 802.11: the test machine does not let a namespace choose another. The cost of these rules on a small board.
