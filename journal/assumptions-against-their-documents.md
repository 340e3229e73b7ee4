# Assumptions against their documents

**The problem.** The gate, the radios' telemetry and the Linux radio have about 10,000 lines that are new since `017e4e53`. They speak to the kernel by number, and read other makers' formats. Their tests run on one kernel, on veth pairs, and against servers that their authors wrote, so a wrong assumption could pass them all.
This page compares those assumptions with the other side's own sources. It is model-reviewed, by a model that wrote none of that code. The same model made the fixes below, and nobody else has read those.

## Mismatches

| assumption | what the source says | effect | what was done |
| --- | --- | --- | --- |
| `bpf_skb_load_bytes_relative` reads any byte of a packet. | It reads only up to `skb_tail_pointer`, and fails on a byte that lies in the packet's pages (Linux's `net/core/filter.c`). Its description in `linux/bpf.h` does not say so. | Where a driver leaves headers in pages, the gate let a packet pass unshaped and uncounted, and `recall` gave it no class. | Fixed. After a failed read, both programs pull the headers in and read again. |
| The same, for the 54 bytes that a link's tap reads. | IPv4 UDP has 42 bytes of headers. Intel's `igb` copies only the headers (`eth_get_headlen`), and so does a local sender with `UDP_SEGMENT`. | The tap counted none of 12,000 bytes that were sent that way. If only one end misses a stream, the two counts look like a fade. | Fixed, with `bpf_skb_load_bytes`. |
| A circuit of `libreqos_network.json` is known by `match.prefixes`. | LibreQoS checks only that this list is not empty. It shapes the addresses of the circuit's `devices` (`lqos_topology_compile/src/libreqos_network.rs`). | An address that only a device had got no plan. | Fixed. A circuit has both lists. |
| The gate runs on Linux 5.8. | Before 5.11, eBPF maps count against `RLIMIT_MEMLOCK` (docs.ebpf.io, "Resource limits"), which the service does not raise. | The gate would probably be refused its maps. This was not run. | Reported for the manual, whose page on hardware already asks for 5.17. |

The five cases of `tests/radio/linux/test_paged_packets.py` all failed before the first two fixes. They make paged packets with a packet socket and with `UDP_SEGMENT`, and no real driver was tried.

**This reading missed the worst mismatch.** A run of the packages on Debian 12 then showed that the verifier of Linux 6.1 refused the gate's classifier and the relay's programs, since the services lack `CAP_PERFMON`. Their authors have mended that. The headers say nothing of the verifier's rules.

## What matches

| subject | source | what was compared |
| --- | --- | --- |
| eBPF, HTB, TBF, fq_codel, u32, mirred, clsact, links, neighbours and raw ICMP | The headers of Linux 6.1, on amd64 | A C program compared 132 numbers, offsets and sizes with `offsetof` and the headers' own names. All agree. HTB has eight levels, as the gate's six links and two classes need. |
| tcx | Later copies of `enum bpf_attach_type` | `BPF_TCX_EGRESS` is 47. |
| airMAX | UBNT-AirMAX-MIB, as LibreNMS keeps it | A station's capacities are columns 17 and 18, in kbps, its address is 10 and its time connected is 15. Airtime is in tenths of a percent. The MIB does call the transmit capacity the uplink's. |
| airFiber | UBNT-AirFIBER-MIB | Transmit is column 6 and receive is 5, in bits a second. The far end's address is text, in column 46. The uptime is column 38, and the frequency is in MHz. |
| LTU | UBNT-AFLTU-MIB | Transmit is column 3 and receive is 4, in kbps, and the address is 25. None of the objects that we ask of the three families is a `Counter64`, which version 1 of SNMP cannot carry. |
| ICMP timestamps | RFC 792, as several programs quote it | They count milliseconds since midnight, and any other time has its highest bit set. We ignore a time that is past the end of a day. |
| OpenWrt | rpcd's `iwinfo.c`, libiwinfo and `linux/nl80211.h` | `thr` is the kernel's expected throughput, in kbps. An unknown device gives status 4. A survey has `mhz`, `active_time` and `busy_time`, and one that fails gives status 0 with no data. |
| RouterOS | Its manual's registration table | `p-throughput` is the expected throughput to the peer, worked out every 5 s. `last-ip` is from the last packet received. |
| `ShapedDevices.csv` | LibreQoS's `shaped_device.rs` | The headings, with `id` for `Anchor Node ID`, lists of addresses, and fractional rates. |
| `network.json` | LibreQoS's `network_json.rs`, and its manual for version 2 | The names of the rates, and that a virtual site's children and circuits join its nearest real ancestor. |
| `libreqos_network.json` | `libreqos_network.rs` | Version 2, the names and units of rates, parents by `id`, and the modes of matching. |

## Differences that are left

- LibreQoS finds a column by its place if it does not know the heading, and its Rust reader skips an address that it cannot parse. We refuse such a file, and name the line.
- The LTU's sign of life is its packets a second, which is no counter. An idle radio with steady figures can therefore count as frozen, and its link is then only learned.

## Variants of the files

Each sample was written again as spreadsheets and people save it, and read by `parse_listing`. No variant was silently misread, and none crashed the reader.

| file | as expected | refused | changed on purpose, and read rightly |
| --- | --- | --- | --- |
| `households.csv` | 29 | 19 | 13 |
| `ShapedDevices.csv` | 36 | 13 | 9 |
| `libreqos_network.json` | 24 | 16 | 9 |
| `network.json` | 23 | 6 | 2 |

Each refusal names a line, a node or a field. One kind names the wrong cause: a `libreqos_network.json` that begins with a comment or a Markdown fence is taken for a CSV file with no headings.

## What was not checked

- No real radio was polled. RouterOS's manual gives no unit for `p-throughput`, so kbps is still an assumption. So is the direction of airMAX's two figures.
- Of the nftables rules, only those that count arrivals and answer pings were read, and none was compared with a document. Their tests do run on a real kernel.
- The numbers were compared on amd64 only.
