# Following the packets

**Problem.** On Linux routers set up as real meshes set them up, streams were reserved on paths that their packets did not take. We knew from comparing each grant's path with UDP sent through the same namespaces.

| setup | before | now |
| --- | --- | --- |
| a route moves by a nexthop object or an IPv6 rule | 8,000 kbps on the old path, still after 70 s | 1,000 kbps on the new one |
| `ip rule iif` selects the mesh's table | ends a hop early, with 8,000 kbps over a 2 Mbps link | follows its packets |
| a prefix is routed to `lo` to announce it | active, and nothing arrives | unreachable |
| a tunnel with no gateway; `onlink` by a loopback address | refused | active |
| 900,000 BGP routes | 352 MB | 50 MB |
| multipath or `nhid` routes | `doctor` fails a working router | it passes |

All but the last two had one cause. The relay asked where *its own* packet to that address would go, and asked again only on the kinds of news that it had thought of.

**Decision.** The question names the stream's source, protocol, ports and incoming interface, and is repeated on a timer. The kernel's rules are never reimplemented.
The stream's `match` travels in its terms. As text, two IPv6 prefixes made the largest `Open` 1,254 bytes, with room for 1,209, so they are packed.

## What was not obvious

- **IPv4 refuses a question about a forwarded packet that has no source,** or one that the reverse-path filter rejects. That can be the same error as a blackhole route gives, so falling back on any error would skip a blackhole. A question about a broadcast from the same source needs no route, and tells the two apart.
- **Multipath cannot always be foreseen.** IPv6 hashes a flow label that the sender draws at random, and the layer 4 policy may use the network card's hash. Taking the kernel's answer regardless would be wrong for half of all streams. So a stream is followed if all next hops lead to one relay, or if the hash depends only on addresses that it names. A test sends real packets to 32 destinations to check the latter. Otherwise it is refused, with that reason.
- **An `onlink` gateway could be found in the ARP table,** but only after traffic has flowed, and a stream starts before its traffic. Beacons name up to four more IPv4 addresses instead.
- **A streamed dump would fix the memory and not the time:** 900,000 routes would still be parsed in Python after every change. The kernel filters a dump by interface, and the relay stops reading at 2,048 routes, taking such an interface for an uplink. This was chosen by estimate; the streamed dump was not built.
- **A table that never rests** would have every stream looked up ten times a second. A lookup takes 30 µs, so reviews go 400 streams at a time, and rest after one that finds nothing.

## A public address that was never routed

A gateway with only a default route cannot tell a household at 44.1.7.2 that has always been cut off from a server at 44.1.7.2 on the internet: its tables, its disk and every message that it gets are the same.
Refusing every stream that leaves by a default route until the operator lists the mesh's prefixes would break uploads on all the meshes that have only private addresses. So `radio.mesh_prefixes` is optional, and `doctor` asks for it as soon as a gateway routes a public prefix into the mesh.

## Which MAC address is a neighbour's

Behind a radio that rewrites addresses, any datagram with a neighbour's IPv6 source made its sender's MAC address trusted. A packet socket would show the address of each verified beacon, but needs `CAP_NET_RAW`, which the service does not have.
A separate challenge is not needed either, since each beacon already answers a token of ours. nftables now notes the first address to bring each beacon, by four bytes of its signature, and the relay believes only those of beacons that it has verified.
Our first key also had the interface and the source, and made nft 1.0.6 abort. A stranger can still write the radio's own address in its frames, which only encryption of the link prevents.

## Readings that cannot be true

A survey counter that leapt was clamped to "5% free", which preempted a stream on an idle link. A window is now dropped if any counter ran backwards or faster than the clock, or the frequency changed.

A lone download stayed at 74% of its link, because a capacity rose only when reservations filled it, and a download reserves 6.3 Mbps at most. Letting any link with a short queue climb would have admitted base layers into capacity that nothing had tested.
The load is scaled by what the interface really sends instead, so only traffic raises a capacity.

## Resting

The radio looked around ten times a second, and read its interfaces twice a second. The table gives the share of a core for an idle relay with two neighbours, over 20 s, in one run each on a busy machine.

| | observing | shaping, without its runs of `tc` and `nft` |
| --- | --- | --- |
| before | 1.40% | 1.75% |
| interfaces read on news, and every 3 s | 1.16% | 1.53% |
| and one look a second while it has no stream | 0.46% | 0.73% |
| and interfaces read every 15 s | 0.44% | 0.72% |

The aim was 0.3%. The shaper's checks of its rules cost another 0.45% in child processes.
