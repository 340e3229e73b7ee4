# Reading the radios

## The problem

The gate learns a link's capacity from the delay of its pings. A radio that queues by flow lets pings pass, so its fades stay unseen, and a call shares the radio's queue with whatever else its household draws. The radios know their own capacities.

## What was read

| gear | source | what was taken |
| --- | --- | --- |
| airMAX AC | UBNT-AirMAX-MIB, as LibreNMS keeps it | `ubntStaTxCapacity` and `ubntStaRxCapacity` are kbps. The MIB calls the first "uplink" with no word of which end is asked, so the larger counts for both directions. |
| airFiber | UBNT-AirFIBER-MIB and UBNT-AFLTU-MIB | The first is in bits a second, and the second in kbps. |
| OpenWrt | rpcd's `iwinfo.c`, iwinfo's nl80211 code, and `nl80211.h` | `thr` is the driver's expected throughput in kbps, with the 802.11 header. `survey` can answer with a status and no data. |
| RouterOS | its manual of the `wireless` package | `p-throughput` is worked out every 5 s. The manual gives no unit, and kbps is recalled. |

LibreNMS's four recordings of Ubiquiti radios were served by Net-SNMP. The LTU gave 63,488 and 161,280 kbps, and one airMAX AC gave 647,400. The airMAX M and the other AC have no capacity in their recordings, and were refused with that reason. No real radio was polled.

## Choices

- **The library is Gufo SNMP.** It has asyncio, wheels for both of our architectures, and no dependencies. I did not time pysnmp.
- **A walk each minute, and plain requests in between.** For ten stations a walk took 5.4 ms of processor time, and a poll 1.5 ms. So 300 sectors at 2 s take about 22% of a core, which is more than the whole control loop is meant to. Polling idle links less often would help only outside the peak.
- **Airtime sets no capacity.** I meant to divide the carried rate by the airtime. But a frozen high airtime then lowers the limit at every poll, and in a fade the offered rate over a full airtime keeps it too high. Airtime is used in the one safe direction: to show that a figure is too low.
- **A frozen figure is told by a counter that should move,** such as a station's connection time. An unchanged capacity shows nothing, since a good link keeps its rate for hours.
- **A sector's figure is its best station's.** Where stations cannot be matched to households, as on OpenWrt, that is too high for a mix of stations, and only the pings can correct it.
- **Each request is tried four times.** At first one late answer failed the whole poll, and the figure lapsed. The test of a real gate showed that in 2 of 5 runs under noise, where the agent took over 2 s. I suspect that it was waiting for the kernel's lock on interfaces, but did not show that.
- **A figure counts only where nothing better is known.** My first rule ignored a figure after 20 s at under 40% of the airtime. A test on real processes showed two harms. A figure that was 10 s late held a sector down for 12 s after a fade, against 2 s with no radio. And one that stuck at 9.6 of 24 Mbps held for as long as it was watched. Now pings overrule the radio wherever they have shown a queue, and idle airtime raises the limit at each poll. The aim is 70% and not 90%, because a radio whose full airtime reads lower than the aim would be let up without end.
