# A crowd resumes at its base layers

**The problem.** [The last work on a gateway's recovery](a-gateway-that-recovers-in-time.md) left 3,000 streams back after 10.9 to 11.1 s on Linux radios, and after 13.3 s on emulated ones with a lost disk. New starts waited for up to 16 s, and memory reached 294 MB. The aims are 10 s and 250 MB.

## Where the time goes

This is one crash with 12,000 rows, traced twice a second in the gateway. It is from after the first change below.

| seconds after the API is back | what happens | what limits it |
| --- | --- | --- |
| 0 to 3.5 | The home compares its ledger with its replicas, and commits a new lineup. | The hubs, which are letting go of the old flows at about 1.4 ms each. The gateway is 70% idle. |
| 3.5 to 5.6 | It opens the accounts, answers the followers, and opens the paths. | The gateway's core. |
| 5.6 to 10 | The stewards permit the streams, each waits 1 s for fences, and the starts that have waited follow. | The largest hub, and the gateway's core. |

**The floor is about 4.5 s, by estimate.** At this load the gateway is over its budget of control traffic even with no fault, so every relay sends in turns that are 0.26 s apart. The ledger needs about five turns, a path about eight, and the fences 1 s.
The gateway's own work takes about 5.7 s of a busy host's core, and overlaps only partly with those waits. No function takes over 6% of it, and the heap is as flat: its largest kind of object takes 4%.

## What changed

The trials had three cores of a host whose load varied between 30 and 70, and Debian's Python. The gateway had one, and sixteen relays and the senders shared two. Those were full even with no fault, so the other relays ran without their counters of packets and their reviews of routes. Each figure is a single run, and runs of one code differ by up to 2 s.

| change | gain |
| --- | --- |
| Once 400 streams are stalled, any more resume at their base layers. They rise when none has resumed for 2 s, or after 8 s, at 400 a second (`sessions/stampede.py`). | After a crash the last stream took 9.9 s for 11.6 s, and the slowest start 9.7 s for 11.6 s. |
| A home with a long ledger reads its replicas during the radio's first wait, as one with a lost disk already did. | The first commit came after 2.7 s for 3.6 s. The gain for the last stream was within the noise. |
| Rows that wait unread at the home no longer count as their replica's silence. | A simulated gateway on a third of a core read 20,001 rows for 24,100 to 26,700. It was 0 to 0.3 s quicker. |
| All but the latest 256 ended streams are kept in a short form (`sessions/ended.py`), and a row's expiry takes one object. | A loaded ledger of 28,000 rows takes 1,775 bytes a row for 2,231. |
| The library tries ten times to connect before it wakes 50 or more stalled senders. | Not measured by itself. |
| A stream's counters share their text, and only flows that have changed are described again. | Not measured by themselves. The work that they touch was about 5% of a recovery. |

The first change costs picture: most of a crowd has its base layers for up to 15 s longer. It acts only at a home with over 400 stalled streams.

## The final runs

**The aim is met for the gateway's own faults on Linux radios, and missed for three faults.** The Linux run was at `bcebbf5f`, and the emulated one at `7413dec5`. I have not traced the misses.
Each cell has the seconds until the last stream was back, and then the slowest start. Each column is one run.

| fault | emulated radios | Linux radios |
| --- | --- | --- |
| a scrape, or a slow disk | no stall; 2.2 | no stall; 1.9 |
| the gateway crashes | 7.7; 8.2 | 7.3; 8.0 |
| it is off for 5 s | 8.3; 8.3 | 6.1; 6.5 |
| it is cut off | 7.2; 9.1 | 6.5; 7.9 |
| it loses its disk | **11.0; 11.6** | 6.6; 7.1 |
| a hub or a roof is off | 2.6; 3.3 | 4.1; 4.8 |
| four of its eight neighbours are off | 3.3; 5.0 | 7.8; **15.0** |
| all relays restart in turn | 9.6; 9.4 | 8.0; **10.8**, and three stops took up to **14.5** |
| 40% of the relays are off | 4.4; 5.0 | 5.0; 5.9 |
| its memory before the faults, and at most | 154 and 201 MB | 212 and **266 MB**, with four neighbours off |

The runs had a busy AMD EPYC and a Python 3.11.7 built without profile-guided optimization. The gateway had one core. The Linux run was `python -m benchmarks.evening --linux` on five cores. The emulated one had only three, and was aged quickly, by `--history 22000 --age 60 --streams 3200`.
Short runs on another host took up to 11.8 s for streams and over 14 s for starts while that host withheld processor time.

The six scripts of the earlier study all exited with 0. After a power cut with a dead replica, the origin's viewer played again after 30.1 s, in one run of its test.

### Old and new, alternated

These runs of `60df8759` and `bcebbf5f` had five cores each, with `--history 22000 --streams 3400 --age 32 --after 14`. They ended after 235 s, so some faults were not reached. A wait of 14 s was still going on.
The host withheld processor time in the last three rounds, and far more from the new code. So only the first three rounds compare, and the new code has only one of those.

| round | withheld, core-seconds | Linux: crash | cut off | lost disk | MB | emulated: crash | cut off | lost disk |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| old | 1 | 6.6; 8.0 | 9.7; 14 | 6.9; 9.5 | 246 | 4.8; 5.4 | 4.1; 5.8 | 8.6; 9.3 |
| new | 1 | 6.7; 7.6 | 7.2; 8.7 and 6.9; 8.3 | 7.8; 8.8 | 224 | 5.3; 6.7 | 5.3; 7.7 | 6.8; 7.3 |
| old | 1 | 8.0; 8.3 | 8.9; 10.8 and 9.1; 12.4 | 9.2; 9.5 | 246 | 5.2; 5.6 | 4.9; 5.9 | 7.4; 7.9 |
| new | 53 | 11.8; 14 | | 11.4; 14 | 214 | 8.3; 8.1 | 6.3; 8.8 | 9.7; 10.4 |
| old | 19 | 10.1; 13.2 | | 13.1; 14 | 250 | 5.4; 5.0 | 4.4; 5.0 | 8.2; 9.3 |
| new | 222 | | | | 216 | 5.6; 7.2 | 10.3; 14 | 11.6; 12.2 |

Memory is clearly lower, by about 30 MB before the faults on Linux, and a cut-off on Linux is about 2 s quicker. No gain is shown for a crash or a lost disk.
**On emulated radios, starts after a crash or a cut-off were slower in every new round,** by 1 to 2 s in the undisturbed one. The crowd's later rise may be competing with them, which I have not checked.

## The two suspected regressions

**The return after the senders' pause has a cause that is as old as the pacing of subscriptions.** The library paces them at about 100 a second if a connection has gone quiet soon after 50 subscriptions, since those may have filled a slow link. At 40 starts a second there are always that many, so a pause of the senders' own process passed for a slow link.
By the constants, that needs a pause of about 1.35 to 1.75 s, which would explain why two nearly equal pauses gave 1.5 and 4 s. I reproduced the wrong pace in a test, and not at full size. Pauses of 1.3 and 2.5 s gave 1.2 and 1.8 s there. The library no longer blames the link for its own pause.

**The cut-off was not compared with the code that took 9 s.** In a trace, the gateway's core is full from the break until 3 s after the repair, with about three steps for each stalled stream. The hubs are the limit after that.

## What I got wrong, and what I left

- I first took a slow recovery for the gateway's, when the senders' process was getting only its seventeenth of two cores. Look at every process's share before reading a profile.
- The smaller rows turned the test of a needless new panel red. The cause was the rows that were read twice, which had left that test 0.5 s from its limit.
- Skipping idle streams when the counters are read would save about 5% of a core in the benchmark, whose streams send no packets. It would save nothing on a real evening, so I left it.
- Stops are still remembered for twice as long after a lost disk. Only the replicas could tell their ages, and that changes a rule of the ledger.
- An idle relay's 50 MB have another cause, which is its imports. The interpreter takes 8.6 MB, asyncio 10.7, aiohttp 13.7, the other libraries 5.4, and our code 16.6. Loading the gate on demand would save about 3 MB, but would block a running relay when plans are first listed.
