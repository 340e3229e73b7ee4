# A gateway that recovers in time

**The problem.** A gateway with 3,000 streams and a full history took 10.5 s to resume them after a crash, and 20 s after losing its disk, on Linux radios. The promise is 10 s, and the aim for its memory is 250 MB.
**It is quicker now, and the aim of a real margin is missed.** A crash takes 7.5 to 9.8 s, and a lost disk 9.3 to 11.1 s.

All figures are from the mesh of `benchmarks.evening` on Linux radios. The gateway had one of four shared cores, on a host whose load varied between 30 and 65. To save the eleven minutes of ageing, one aged mesh was kept running, and the gateway was restarted in it with different code. So its history grew between runs, and the figures are noisy by about a second.

## Where the time went

At 8976c1ae, with 26,000 rows, a crash took 10.6 s and a lost disk 15.2 s.

| part | time |
| --- | --- |
| from the restart until the ledger and its followers are ready | 3.4 s, of which a Linux radio's own wait is 2.5 s |
| resuming 3,000 streams | 6.4 s, limited by the processor |
| reading a lost ledger | about 5 s more |

A lost ledger needs each row once. The gateway read each about six times, after 3 MB of listings, and it began only when the radio's wait was over. That part was far from its floor, and was redesigned.
Resuming has a flat profile. About 55% of the core goes to the 40 starts and stops a second that go on meanwhile.

## What changed, and what each change gained

| change | gain |
| --- | --- |
| Replicas share out the rows to fetch, and match by change numbers | 5.85 copies of a row became 1.14, in the simulator |
| Rows share their equal parts | 1,358 bytes a row became 972, and adding one takes 9 µs for 16 |
| The gate sweeps only live streams | 5% of a core |
| The ledger is fetched during the radio's wait (`protocol/preview.py`) | about 2.3 s, see below |
| Live streams come before the history | about 1.8 s, see below |
| A home founds no new panel while the old one is still answering | starts about 0.9 s sooner, and no clear gain for streams |
| An overworked relay takes over no steward's office, a receipt is checked once, and the collector leaves a large heap alone for 30 s | not measured by themselves |

Three of these were taken out one at a time, in alternated runs of a lost disk with 35,000 to 45,000 rows. Two runs each are few.

| code | the last stream, s | the slowest start, s |
| --- | --- | --- |
| all changes | 10.5 and 9.5 | 10.9 and 10.5 |
| without the early fetch | 11.7 and 12.9 | |
| without live streams first | 11.1 and 12.6 | |
| with the needless founding | 8.8 and 10.8 | 11.7 and 11.5 |

Single runs with 28,000 to 31,000 rows went from 15.2 s to 12.7 s with the shared fetch and the new order, to 11.7 s with the cheaper rows and no founding, and to 9.3 s with the early fetch.

## The final code

| fault | the last stream, s | the slowest start, s | memory, MB |
| --- | --- | --- | --- |
| none, while ageing | | | 235 |
| a crash | 7.5, and 8.8 and 9.8 with 33,000 to 39,000 rows | 8.0 in the first | |
| cut off | 10.8 and 10.9 | 16 | 243 |
| a lost disk | 11.1 | 11.6 | 212 |
| one hub off | 4.3 to 5.3 | | |
| four hubs off | 6.8 | 10.0 | 265 |

Memory reached 294 MB with 45,000 rows. The old code took 195 MB while ageing in its own run, so no gain in the process's memory has been shown, although a row is smaller. Being cut off took 9 s in an earlier run of the old code, under another load. I did not compare the two in alternation.
Emulated radios, restarts in turn and a power cut were not measured again.

## Two things that the runs found

**Stops are remembered for twice as long after a lost disk.** The gateway cannot know how old the fetched stops are, so it keeps them all for another ten minutes. At 40 stops a second that reached `MAX_REMEMBERED`, and every start was refused as `busy` for minutes. The limit went from 48,000 to 56,000, which moves the trouble to about 44 stops a second and costs memory. The cure is for replicas to tell a stop's age.

**A hub's restart seemed to stall streams that did not cross it, but the measuring script had paused.** In three of four runs, 1,736 to 1,990 clients saw a stall although their routes were whole. Those runs used a script around the benchmark that called `gc.collect(0)` before each fault. The benchmark turns the collector off, so that call walked everything since the last one, in the process that holds all the senders. A sender whose process has not run for 1.05 s stalls by design. In the two such runs whose logs remain, the gateway's log is empty for 2.1 and 2.9 s just before the hub died, and the gateway stalled no stream of another hub. In the run with no such stalls there is no such gap.

Without that call, eight restarts of the hub stalled no stream on a whole route, and neither did four at `8976c1ae`. The call alone, with no fault, took 1.3 s and stalled 2,610 streams, and at `8976c1ae` it took 1.2 s and stalled 2,637. The other figures from that script may include the same pause just before their faults.

## What is left

Resuming costs about 2 ms a stream, and no single function is large. A margin needs fewer steps for each stream, such as one message that resumes all the streams of a route, or new starts that wait until the old streams are back.
