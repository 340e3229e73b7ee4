# An operator's trial of 4.0

Can someone who has read only the README and `docs/` put one gateway before a tree of towers, and get what is promised? **A language model played that operator.** It wrote none of airfare, and read neither its source nor its tests. No person and no real radio took part.

The gateway worked at the first try, from LibreQoS's two files. Video in a fade, the history and a booked meeting did what they should. The targets for video in dry weather and for calls' delay were missed in some runs, and a booking harmed a neighbour's call.

## The set-up

```
servers ── gateway ── core ─┬─ Hill 45/20 ─┬─ north 30/10: 14 households
                            │              └─ south 12/5:   6 households
                            └─ Silo 30/15 ─── east  20/8:   8 households
```

Each router is a network namespace with static routes, and only the gateway runs airfare. The figures are the true Mbps down and up. Each link is a token bucket with a FIFO of 250 to 600 kB. `network.json` states 95% of each rate, and `ShapedDevices.csv` has plans of 15, 25 and 50 Mbps.

An evening lasts 215 s. It has eight adaptive players, six downloading households with one to four connections, two readers of pages, and three calls of 0.64 Mbps each way. One call shares its household with a download.
The players choose by throughput among eight bitrates from 0.4 to 8 Mbps. The seed draws their segments (2 to 6 s), their buffers (12 to 30 s), whether they fetch sound apart, and the plans. `north` falls to 10 Mbps from 90 to 150 s, and an upload fills `south` from 175 s.

Four copies played each evening at the same time:

- **Fixed:** an HTB tree in both directions at the same 95%, with a class and a FIFO of 48 kB (24 kB upward) for each household.
- **Told:** that tree, changed to 95% of the true rate at the moment of the fade.
- **airfare,** with pings alone.
- **airfare with SNMP:** Net-SNMP on loopback serves made-up airMAX figures for each sector, at 97% of the true rate and up to 1 s old. The first evening had no figure for airtime.

Seeds 1, 3 and 5 used Cubic, and 2, 4 and 6 used BBR. Seeds 1 to 4 ran on `4df49649`, and 5 and 6 on `6185b2ef`. No evening was left out. The trial's scripts are not in the repository.

**What weakens it.** The links have no propagation delay, and the kernel has no fq_codel or CAKE, which would help the fixed tree's calls and pages. The copies shared four cores of a machine with 32 cores and a load of 38 to 55, so single delays may be noise. Calls were timed by the kernel's receive stamps.

## Against the fixed tree

Each cell has the median and the range of six evenings. Ratios are to the fixed tree's figure in the same evening.

| | target | airfare | with SNMP | told | fixed |
| --- | --- | --- | --- | --- | --- |
| video's bitrate when dry | 1.1 | 1.11 (1.07–1.17), **missed in 2** | 1.06 (1.02–1.14), **missed in 5** | 1.00 | 2.9 Mbps |
| video's bitrate in the fade | 1.7 | 1.97 (1.70–2.25) | 1.95 (1.67–2.15), **missed in 1** | 1.31 (1.17–1.47) | 0.65–0.91 Mbps |
| frozen in the fade, s, four players together | no longer | 0 (0–0.2) | 0 (0–0.5) | 0 (0–6.2) | 6.8 (0–28) |
| bytes, in the worst sector and phase | 0.90 | 0.97 (0.95–0.98) | 0.96 (0.92–0.97) | 0.95 | |
| downloads when dry | 0.75 | 0.89 (0.82–0.90) | 0.88 (0.80–0.93) | 1.00 | |
| downloads in the fade | none | 0.38 (0.36–0.41) | 0.36 (0.33–0.41) | 0.68 (0.64–0.69) | |
| a call's loss in its worst 15 s, % | under 1 | 0 | 0 | 0.8 (0–1.8) | 1.8 (0.3–5.8) |
| the worst 15 s of a call's round trip, p95, ms | 50 over idle, which is under 1 | 43 (24–76), **missed in 2, and 1 at the limit** | 27 (23–36) | 109 (78–118) | 408 |
| the fade's queue is under 50 ms after, s | 2 | 0.5 (0.4–0.8) | 0.5 (0.4–0.6) | 0 (0–0.6) | not in the 12 s watched |
| the first second at 90% ends after the fade, s | 5 | 2.4 (2.0–2.8) | 2.1 (1.0–2.5) | 1 | 1 |
| a page of 300 kB, s | none | 0.24 | 0.25 | 0.68 | 0.69 |

Nobody froze in dry weather. The calls' three worst figures were 76 and 50.6 ms as the fade began, and 55 ms as a BBR upload began, on a link whose upward rate was stated.
The mock radio's figure holds a dry sector 3% under its stated rate, which may explain a part of the lower bitrate with SNMP.

### Where pings do not wait

In three more runs, the sectors' radios sent pings ahead of their queues, as fq_codel would. Calls still waited in the FIFO, which they would not under fq_codel.

| | video in the fade | frozen, s | the queue is gone after, s | the call's worst p95, ms |
| --- | --- | --- | --- | --- |
| pings alone, seed 3 | 1.26 | 13.7 | not in the 12 s watched | 409 |
| with SNMP, seed 3 | 1.78 | 2.2 | **5.1** | **281** |
| with SNMP, seed 6 | 2.0 | 0 | 1.9 | **144** |

With pings alone the fade is not seen, as the docs say, and the history does not name it either.

## Last night's fade

After each evening the relay was killed or stopped, and started again. In all 14 runs in which the gate had seen the fade, `airfare worst` put `north` first, and `airfare why --at` named it for a household there. Both gave the minute that held most of the fade.
They gave its depth as 10.6 to 12.6 Mbps, where the link carried 9.7, because they take the mean of a whole minute.

## A booked meeting

The first booking, of 4.5 Mbps for four viewers on `north`, was refused, because the idle `south` could not carry four. That is documented, but **the slowest sector limits every booking, and an operator cannot say where the viewers will be.** This gap is open.

So the job was scaled down to 2.25 Mbps for four viewers of a live stream of 1.5 Mbps, with `north` at 14 Mbps. Five downloads, four players and a call filled it. The relay was restarted after the booking, and the viewers came 50 to 80 s into the run. There were three runs of each kind.

| | booked | not booked |
| --- | --- | --- |
| viewers who froze | 0 of 12 | 6 of 12, for 0.6 to 1.7 s in all |
| a segment of 2 s takes, s | 1.0 to 1.2 | 1.8 to 2.1 |
| the call of a household with no seat | **14 to 34% lost in its worst 15 s, with a p95 of 1.2 to 1.6 s** | none lost, with a p95 under 1 ms |

That call needed 0.64 Mbps, and the mean equal share beside the viewers was about 0.69. The downloads went on meanwhile. This is now [a known issue](../docs/known-issues.md#households), and is not mended.
In the 15 s around the relay's restart, the same call had a p95 of 120 to 290 ms, and lost up to 0.8%.

## What else was found

| finding | outcome |
| --- | --- |
| `airfare worst` said that a tower "carried 40.9 Mbps", which was its capacity of 41.6, told 1.6% low. | Mended, and checked on `6185b2ef`. |
| It gave a minute's mean as the depth of a fade. | It now says "a mean of". |
| A refused booking did not say what would fit. | It now does. |
| `airfare doctor` calls a rate that comes from a radio "as learned". | Reported with the docs. |
| Sixty passages of the docs were unclear, or contradicted each other or the program. The worst were that no page installs a lone gateway from start to end, and that households and streams are never set apart. | Reported. |

The packages, systemd, the map, IPv6, half-duplex sectors, weak stations, other makers' radios, wrong or frozen radio figures, and bookings by title were not tried.
