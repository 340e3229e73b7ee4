# A class where the stream leaves

## The problem

A gateway with eight Linux interfaces and 3,000 streams took 13 to over 20 s to resume them after a crash, where 10 s are promised. It had 264 MB before any fault. Each stream had an HTB class on every interface, so that a new route would find it shaped.

The earlier guess was that eight interfaces cost eight times as much as one. They cost far more. Each HTB class has a block for filters of its own, and to add or delete one, Linux walks a list of all such blocks **on the whole machine** (`flow_indr_dev_setup_offload`), while it holds the network lock.
That is so on any device whose driver has no `ndo_setup_tc`, such as veth and IFB. `perf` found 61% of all samples in that one function. Beside another 24,000 classes, adding one took 4 ms of the kernel's time, against 0.1 ms among 3,000.

## The options

| option | verdict |
| --- | --- |
| Keep all the classes, and give those on the other interfaces the base layer's rate, which never changes | Built first, and wrong. It halved the cost of a round of grants (0.49 to 0.25 s), but left 24,000 classes to add, which took over 200 s either way. |
| A class only where the stream leaves, and ordinary traffic's share elsewhere | Not built. A cap would not hold for the second after a route has moved. |
| The same, and nothing passes elsewhere | Not built. The base layer would not hold for that second. |
| A class everywhere up to a few hundred streams, and one of those rules beyond | Not built. The rare rule would be the one that is seldom tested. |
| **A class only where it leaves, and nftables limits it to its base layer elsewhere** | Chosen. It costs two set elements for each stream, which no new grant changes. |

On real relays, a grant named the new path 0.1 to 1 s after the route had moved. A layered stream keeps a class on every interface, since it cannot slow down to its base layer in that time. So a gateway with thousands of layered streams and many interfaces is as slow as before.
A fence of a plain link still has a class for every stream that does not borrow.

These are single runs of the enforcer alone, with 3,000 streams on eight interfaces. Another mesh with 24,000 classes ran beside both, so the first row is far worse than on a machine of its own.

| | a class everywhere | only where it leaves |
| --- | --- | --- |
| making the classes | 224 s | 8 s |
| a new grant for every stream | 0.5 to 0.8 s | 0.2 to 0.3 s |
| the first grants after a crash | 1.4 s | 0.7 s |
| memory | 45 MB | 18 MB |

`test_exits.py` compares the kernel's classes and rules with a pure function of the last grants, through a history of grants, moves and crashes.

## Three flags became one signal

The enforcer has three tasks that write to the kernel, and had a flag for each, which 25 places had to choose among. Each task already works out what differs from what it last wrote. So any change now wakes all three, and the fixed parts of their rules are cached.

## The whole evening

These are single runs of `python -m benchmarks.evening --linux`, on four cores of a busy machine, where it asks for five. During each recovery the other 16 relays waited for a core two to five times as long as they ran.
Each cell has the slowest stalled stream's wait in seconds, and the gateway's peak in MB. The first run also met stalls of the network lock that my own measurements caused.

| fault | a class everywhere | now |
| --- | --- | --- |
| none | 264 | 201 |
| crash | 24.8, 234 | **10.5**, 215 |
| gateway off | 20.5, 237 | **11.1**, 219 |
| gateway cut off | 13.9, 278 | 9.0, 247 |
| lost disk | 23.3, 257 | **20.4**, 236 |
| slow disk | no stall, 280 | no stall, **265** |
| hub off | not run | 4.5, **270** |
| roof off | not run | 5.2, **279** |
| four hubs off | not run | **11.6**, **279** |
| rolling restart | not run | 8.8, **276** |
| power cut | not run | 4.8, **290** |

No answer was wrong. Starts also took up to 20 s after the four hubs, and 12 s in the rolling restart. The second column has three more changes:

- No collection of garbage hurries in a relay's first 30 s. One had taken 0.7 to 1.4 s of each recovery's profile, and had nothing to free.
- Four caches of parsed addresses had filled with ended streams, and took 17 MB. They now take about 6.
- After a lost disk, the ledger had dated every remembered stop again, and sent them all to each replica. That is mended, but the time did not fall in this run. Reading 27,000 rows still filled the gateway's core for 7 s, and taking them in for 5 s more, before the first stream resumed.

Memory passes 250 MB only after the lost disk, for two reasons. The new disk keeps every old stop for another ten minutes, so the gateway remembers up to twice as many.
And the 1,600 connections of the backlog never closed, since aiohttp uses idle ones in rotation. The library now closes a connection that is idle for 2 s, which that run did not have.

One run on emulated radios, on the same four cores and with that change, kept every promise except after the lost disk. There streams took 13.3 s, and starts 13.8 s. A crash took 7.2 s, and the gateway had 233 MB at most.

**Emulated radios may have become slower.** They use no enforcer, so the cause is elsewhere, and I have not traced it. These runs alternated on a machine of their own, with `--history 20000 --age 35 --after 20 gateway_crash gateway_disk_lost`. My limit of 195 s for a run cut most of them short.

| the slowest stream, in seconds | `304b185f` | `41e50099` |
| --- | --- | --- |
| crash | 8.5, 7.4 | 10.7, 9.3, 10.6 |
| lost disk | 9.1 | 14.3 |

That machine had no `nft`, so its runs on Linux radios say nothing about speed. The new relays refused every start there, as they should. The Linux radios' figures have not been measured on a quiet machine.
