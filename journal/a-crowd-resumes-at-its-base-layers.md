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
