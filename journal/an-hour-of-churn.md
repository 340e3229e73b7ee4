# A relay's memory, in an hour of churn

A standalone relay should stay under 50 MB resident, and not grow. A home with 380 starts a minute had reached 61.

**Where it went.** `tracemalloc` at a steady churn showed no leak. An ended session takes a few kB at its home. Sessions, leases and waiters are
cycles, and the collector left them lying: 10,000 dead objects at one look, since a full collection waits for ten of the middle generation, and for a
quarter as many new objects as the imports made.

| change, each on top of the last | the home, at 1,500 to 2,000 starts a minute, for about a minute (10^6 bytes, by `/metrics`) |
| --- | --- |
| one alarm for all ended sessions, a frozen heap, 32 pages of SQLite cache, no `importlib.metadata` | 53.3 |
| 512 ended sessions, not 1,024 | 50.8 |
| one malloc arena, and a fixed `mmap` threshold | 49.9 |
| collecting sooner | 47.9 |

Not kept: `-X no_debug_ranges` (0.1 MB) and blocking unused modules (0.3 MB). The rest is Python, asyncio and aiohttp; 17 MB of it is pages of libraries.

**The hour.** Three chains of three `airfare relay` processes on the emulated radio, for 62 minutes. Streams were capped, asked why, followed
by a second sender for a while, and stopped; one in 50 was abandoned. Each busy home had about 50 at once, and was scraped each minute.
Resident, in MiB, from `smaps_rollup`:

| | starts | 5 min | 15 min | 30 min | 45 min | 61 min | peak | CPU |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| a home, 60 starts a minute | 3,715 | 45.8 | 47.6 | 47.8 | 47.7 | 47.8 | 47.8 | 3.3% |
| its witness | | 43.9 | 45.0 | 45.3 | 45.3 | 45.3 | 45.3 | 2.2% |
| a home, 400 starts a minute | 24,627 | 48.4 | 48.7 | 48.8 | 48.7 | 48.8 | 48.8 | 11.2% |
| its witness | | 45.4 | 45.5 | 45.6 | 45.6 | 45.6 | 45.6 | 7.2% |
| idle | 0 | 42.5 | 42.5 | 42.5 | 42.5 | 42.5 | 42.5 | 10 ms in all |

It stops growing once its table of ended sessions is full. The homes are under 50 MiB, and just over 50 million bytes: 50.1 and 51.2. Each
follower adds about 13 kB, so a gateway with hundreds of streams will be over by either count.

**Idle.** From the first minute to the last it sent no byte and wrote nothing, and it woke less than once a minute. That is the protocol. The Linux radio
adds a beacon a second and reads its gauges ten times a second: on a veth pair, for 100 s, 139 bytes a second with headers, 0.4% of a core, and 42.9 MiB.

**A wrong guess.** `process_resident_memory_bytes` crept up by 0.2 MB a minute, and we stopped a first run after 14 minutes to look for the leak. It comes from
`/proc/PID/stat`, whose count is only approximate, we think because each of 32 cores keeps its own part. It read 48.7 million bytes when `smaps_rollup` had
50.8, and 53.3 at the end against 51.1. So the first table is good only to 2 MB or so.
