# A recovery costs what has changed

## The problem

Every earlier test crashed a young gateway. An independent load test first gave one ten minutes of stops, and then found that a crash stalled its streams for 35 to 60 s, where 10 s are promised.
Caps and stops got 503 for half a minute after four of its neighbours returned, and one scrape of `/metrics` stalled every stream of a small gateway.

All figures below are single runs on four or five cores of a busy machine, unless they say otherwise. The gateway has one core. Waits count from when the APIs of a route's relays listen.

## The ledger's catch-up

Copies were compared by 64 digests, so about 200 changed rows resent the whole ledger, ahead of the next commit.

| option | verdict |
| --- | --- |
| More hashed buckets | Not built. New and forgotten rows would still touch a bucket each. |
| A log position that each copy saves | Not built. Old disks, receipts and second boxes each need a rule of their own, which digests do not. |
| A tree of three levels | Not built. For 400 scattered changes among 24,000 rows, I estimated 64 kB against 120 kB for two levels, at the price of more states. |
| **Buckets of 128 consecutive ids, and then a digest for each row** | Chosen. The first message takes about 20 bytes for 128 rows. |

The home also counts its copy's changes, and notes that count at each row. So a neighbour that falls behind, or stops being a replica for a while, later gets only the rows that have changed, with no second comparison.
That replaced a queue of up to 32,768 pages for each dead replica. Long messages are deflated as a whole.

`test_long_histories.py` shows that ten times the stops add under a quarter to a recovery's bytes.

**A second cause was not in the study.** If the first commit after a restart came over 10 s after the boot, every remembered stop was dated again, and so sent to every replica.
That rule protects an end that the earlier run had written and not committed. The home's trace already bounds the dates of those, so older ends are now left alone.

**Not done: a commit that overtakes a catch-up to the same replica.** A replica holds a position only if it has every fact up to there, and the takeover's fence and the rules for names rely on that.
So a commit still waits if it has no quorum without a new or emptied replica. With a quorum among the others, it takes one round trip during a catch-up of 20,000 rows.

## Steps

| what grew with the streams or the stops | now |
| --- | --- |
| Taking all recovered rows as committed | 128 at a time. To every rule, the rest are simply not yet committed. |
| A session, a receipt, a grant and a log line for each recovered stop | It gets only an account, and nobody is told. |
| Putting every waiting request to the ledger again | In slices, and not at all for the follower of a stream that is still in doubt. |
| Reading, listing and sending rows | A share in each step, by the clock. |
| Forgetting stops that expire together, or a range that deletes thousands of rows at a replica | 128 rows at a time. |
| Finding the streams in doubt, and whether any stream is live | Ended streams are kept apart from live ones. |
| Listings, summaries, scrapes, abandonment, the sweep for a dead gate's streams | A snapshot, which is described 512 streams at a time. A listing is sent as it is made: one had added 43 MB. |

With 2,500 streams and 20,000 stops, the gateway's longest step is about 0.1 s of a server's core, counted in calls. It was 2.6 s in the study's trace.
My first version reached 0.22 s after a lost disk. Alarms wait for a backlog of datagrams, so several steps of reading came before one step that acted on them all. Reading now stops at 512 changed names.

These still take one step: the stalled grants after a pause (0.06 s for 3,000 streams), which must precede the next heartbeat; handing the live streams to the shaper after a restart; and losing a panel to a second box.

## Results on emulated radios

| | before | after |
| --- | --- | --- |
| crash with 1,200 streams and 20,000 stops: 99% back | 26.4 s | 2.5 s |
| crash with 3,000 streams and few stops | 9.5 s | 7.9 s |
| four hubs off for 5 s, with 25,000 stops: the slowest stop, from when it was sent | 26.7 s | 7.1 s, or 2 s after their return |
| the gateway's memory in that run | 342 MB | 147 MB |
| a scrape on a sixth of a core | every stream stalls | none stalls |
| crash with 3,000 streams and 24,000 stops | 58 s in the study | 4.4 to 6.5 s in four runs |
| a lost disk, likewise | | 10.3 to 10.8 s in three runs; 8.8 s once each row was fetched only once and followers were not asked again |

I considered resuming live streams before the history is taken in. The gateway's core is full throughout, so that would only have moved the work.

**A 40% power cut and a rolling restart,** with 105 relays, 3,000 streams and 20,000 stops, broke no promise. The rolling restart was stopped after 68 s, when the gateway and every hub had restarted.
99% of starts took 5.7 s in the power cut and 8.1 s in the restart, against 29 and 33 s in the study. What is left:

- The cut took four of the seven replicas, so caps and stops waited for the first of them, and were answered 1.6 s after it was back. One start that was being saved at that moment took 13 s.
- In the rolling restart, the slowest starts were sent just before the gateway's own restart. They waited while it resumed its streams, and a hub restarted meanwhile. The hubs waited for a core for up to 85% of a second.

## Linux

**The promise of 10 s is still missed here.** Two changes were kept:

- A restarted relay reuses the classes that it left in the kernel. Among 3,000, adding one takes the kernel 110 µs and deleting one 76 µs, where emptying and changing one takes about 10 µs.
- Changes of classes go in batches of 768 and not 32, and to all interfaces at once. My guess was that the writing thread mostly waited for the interpreter's lock. That is not confirmed, and its gain was not measured alone.

These are seconds until 99% of about 2,600 streams were back, in three alternating runs of `python -m benchmarks.evening --age 45 --after 20 gateway_crash gateway_disk_lost`, so with few stops.
The three meshes ran at once on a fresh machine, whose host was short of processors in all but the last pair of runs. The report ends after 20 s.

| the gateway's radios | fault | `017e4e53` | after |
| --- | --- | --- | --- |
| eight, emulated | crash | 10.9, 11.7, 8.3 | 12.4, 9.1, 7.8 |
| | lost disk | 14.9, 17.8, 12.5 | 7.8, 7.6, 9.3 |
| two, Linux | crash | 12.2, 9.7, 9.6 | 16.2, 10.3, 8.6 |
| | lost disk | 13.0, 18.0, 11.6 | 13.6, 12.0, 10.6 |
| eight, Linux | crash | over 20 each time | over 20, 16.1, over 20 |
| | lost disk | over 20 each time | 17.3, over 20, over 20 |

So on Linux **the crash's gain is within the noise,** though an earlier study had seen 15.8 s fall to 10.4 s with the reuse alone.
With eight radios, the gateway's log shows every stream granted after about 10 s, but followers hear of a rise only once the kernel has its class. Each stream has a class on every interface, and new streams wait in the same round as resumed ones.
In one trace, each interface took 1.8 s of one round, probably to add the classes of new streams. The next step is to make a stream's class only on the interface that it uses, without leaving it unshaped when its route moves.

**The radio's first wait of 2.5 s stays.** `experiments/settle-early.patch` ends it after 0.6 s if every neighbour that the disk remembers has answered, which gained 1.6 s.
But an old disk image has an old address book too. That wait is the only way in which such a home finds a newer neighbour, which may be alone in having a panel.
With the patch, three lost beacons would let it deny a confirmed stream. A safe form would let streams resume at the first survey, and keep names and listings waiting for the full time.

## The tests

`python -m benchmarks.evening` ages a real gateway, and injects each fault at the peak. `test_a_long_evening.py` is its simulated form, with a tenth of the traffic on a sixth of a core.
Neither kills a gateway for good, since all their streams start there.

One whole run on emulated radios, beside a full test suite, had 3,000 streams and 24,000 stops. No answer was wrong, and it exited with 1.

| fault | streams back, p99 | starts, p99 | the gateway's peak, MB |
| --- | --- | --- | --- |
| none | | 1.2 | 165 |
| a scrape, a summary and a listing | none stalled | 1.3 | 208 |
| crash | **11.1** | 7.6 | 187 |
| gateway off | 6.6 | 6.7 | 186 |
| gateway cut off | 6.1 | 7.1 | 223 |
| lost disk | **17.7** | **22.4** | 210 |
| syncs of 0.4 s | none stalled | 2.7 | 234 |
| hub off | 3.1 | 3.7 | 245 |
| roof off | 1.9 | 2.3 | 247 |
| four hubs off | 4.9 | 6.7 | 250 |
| rolling restart | 6.3 | 4.8 | 217 |
| power cut, and a listing | 2.7 | 3.0 | **274** |

Listings were then still built whole. The run has not been repeated on a quiet machine, and the rise in memory after the lost disk has not been traced.

A run with eight Linux radios and 24,000 stops, also beside a full test suite, gave no wrong answer and exited with 1 too.
99% of streams were back 13.1 s after a crash, 5.5 s after four hubs were off, 8.5 s after a cut and 17.2 s after a lost disk. The gateway took 234 MB before any fault, and 287 MB at most, where the aim is 250.
