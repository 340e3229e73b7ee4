# The outside check of 4.0

This check is model-checked: a model that wrote none of the product's code listed the promises, ran real processes under load and faults, and judged only what their clients sent and got back.
It was rehearsed while the code could still change, and then run once on the frozen commit, **`618fdade`**, on 32 cores of an AMD EPYC.

**In 217,833 requests, no confirmed start, cap, revision, stop or booking was lost, no start was squeezed in, and no overload outlasted 2 s.** One preempted stream was told a wrong cause. The promised 10 s for answers and for resuming were missed in most runs on slow hops. In one run on crowded cores, 50 stalls were recorded late, and its record cannot show whose fault that was. With the same seed on quiet cores, none was late.

## The promises

[The full list](promise-list.md) has the brief's promises and the older documents'. The letters name the runs below.

| promise | source | checked in | result |
| --- | --- | --- | --- |
| An active stream is on a layer of its ladder, and under its confirmed cap. | brief | all | kept |
| A start is never squeezed in, and one that fits is not refused. | brief | a, f; refusals also in b to d | kept; one flag was the check's mistake |
| Preemption follows the ranks, and names the full group. | brief; [promises](../docs/promises.md) | a, f | **one wrong cause** |
| Every group is at 95% or less within 2 s of a fall. | brief | a, f | kept |
| Utility is within 5% of the optimum after 30 s. | brief | a, f | kept; at least 99.2% in the first runs of a |
| A confirmed change survives any crash, and one old or empty disk. | brief | a to d, f | kept |
| A restarted relay resumes from its prices. | brief | f, and `make upgrade-test` | kept in f, in 138 restarts, to within a factor of two; [see below](#prices-after-an-upgrade) |
| Versions rise, and a stream that is cut off is stalled within 3 s. | brief | a, b, d, f | kept, in at most 2.2 s in the first runs of a. **Undecided** in the second run of 1,000 |
| Streams resume, and requests are answered, within 10 s. | promises | a, b, d, f | kept in b; **late** on slow hops |
| After a revision's `ok`, grants and listings have the new ladder. A base layer above the cap is `invalid`. | [API](../docs/api.md) | b, d; listings also in c | kept |
| A successor runs about 30 s after a power cut, at the base layer. Its caps and stops pass to its stream. | API | g | kept; 28 s |
| With a second disk, either disk may be emptied or restored. | [mixed meshes](../docs/mixed-meshes.md) | c | kept, for streams and bookings |
| Plans hold both ways, weights hold, a light household gets what it wants, and calls do not wait. | [gate](../docs/gate.md) | c | kept |
| Households have 90% of their unshaped speed 5 s after the gate or its relay dies or hangs. | promises | c | kept, for each sector's total |
| A bad file of households changes nothing, even across a restart. Nor does a flush of the firewall. | promises; gate | c | kept |
| A sector's fade is followed by pings, or by its radio. A silent radio's figure lapses, and is reported. | [tree](../docs/tree.md) | c | kept |
| The history has what each household received. | [operating](../docs/operating.md) | c | kept, within 4% in whole minutes |
| A booked viewer gets its rate on a full sector, by its source or by its title. | gate | c | kept by source. By title, ffmpeg played on, at 1 to 2 Mbps of a booked 3 |
| The stores, settings, library and examples of 3.0.0 work after an upgrade. | [changelog](../CHANGELOG.md) | c, d | kept |
| A wheel, a git URL and the packages install and run. | [installing](../docs/install.md) | e | kept |

## The runs

`experiments/outside-check/all.sh` plays all of these in 17 minutes. Its seed was 4001. The second and third runs of 1,000 relays were added by hand, both with seed 4002.

| | run | requests | faults | verdict |
| --- | --- | --- | --- | --- |
| a | 1,000 relays, with up to 426 streams | 13,328 | 40 | only late |
| a | 1,000 relays again, beside other tests | 12,187 | 40 | late, and flagged for 50 stalls |
| a | that seed again, on quiet cores | 12,315 | 40 | late, and one start was flagged by mistake |
| a | 600 relays, with up to 281 streams | 8,604 | 40 | only late |
| b | a gateway with 3,000 streams and 40 arrivals a second, for 11 minutes before its first fault | 98,632 | 8 | kept; the slowest stream was back in 8.8 s, and it took 223 MB |
| b | a gateway on Linux radios that only observe, with 1,000 streams and 8,000 stops | 9,478 | 6 | kept; 4.0 s |
| c | households behind one box, upgraded from 3.0.0 under load | 9,361 | 14, and two fades | kept |
| c | ffmpeg at a booked title, on a sector that 34 streams had filled | 3,379 | 1 | kept |
| d | 13 relays upgraded from `017e4e53` in turn, with 1,000 streams, half of them on the old library | 9,902 | 13 upgrades and 2 | kept; all 16 of the old examples work |
| d | `make upgrade-test`, four runs | 6,750 | 48 | late, and three were flagged for prices |
| e | a wheel with no extra and with all, and a git URL; `make deb-test ARCHES=amd64` | | | all 19 steps, and the packages, pass |
| f | six runs of `make outside`: `upgrade-from-3.0.0`, `rolling-upgrade`, `shifting-hearing`, `lost-disks`, `bad-air`, `second-client` | 33,507 | 307 | one kept, four only late, one wrong |
| g | 200 of the library's senders, with a replica that stays dead | 390 | 4 | kept |

- **a** is `make outside ARGS=peak-of-1000-relays`, on Larkfield Valley with hops of 150 ms. Each of three waves strikes ten places at once: a busy home loses its disk just after an `ok`, another gets an old one, and busy relays are killed, paused, cut off, emptied and restored. Three links fade after each wave. Then 30 relays lose power.
- **b** deals the gateway a crash, an empty disk, a restored backup, an old image, a pause and a cut. Then four of its hubs go off, and then all relays. Every home's listing is checked after each. Its checker imports nothing of airfare, and caught all seven faults that `doctor.py` planted in a record.
- **c** has three sectors with real TCP and UDP, one of which answers no ping and is read from Net-SNMP. The agent dies, hangs and talks nonsense. The gate and the relay are killed and paused. Each of the two disks is emptied and restored. Its limits were set during the rehearsal, where two for plans proved too tight for windows of 6 s and were widened.

## Finds at the frozen commit

| find | outcome |
| --- | --- |
| **Wrong.** In `bad-air`, a stream was rightly preempted in a deep fade, but was told the cause `busy` and no group, for 3.4 s. | Listed. By reading, `Reports.cause` says that when the blocking group has none of the path's links. It did not recur in 52 chaos runs, so it has no test. |
| After ten faults at once among 1,000 relays, 23 streams took over 10 s to resume, and up to 14.8 s. 29 of 1,546 starts were late, and one took 20.7 s. Among 600 relays it was one stream and three starts. | Listed. Most were at or beside a home that had lost its disk just after a deep fade. It is not traced. |
| In the second run of 1,000 relays, 50 of 919 stalls were recorded up to 0.63 s late, streams took up to 22 s to resume, and a start up to 30 s. | Listed. The run shared its cores with the real-time tests. Its recording process was itself held up for at least 1.6 s during each of those 50, so the times prove nothing either way. With the same seed on quiet cores, the recorder never ran late, the slowest of 1,005 stalls took 2.2 s, and streams and starts took up to 15 s. |
| A start with no number can wait about 7 s for its 307, and then 9 s more. So `curl -L` can get nothing for over 10 s, although each of its two requests is answered in time. | Listed. `make upgrade-test` shows it in every run, and so does not exit with 0. |
| On small, full meshes with slow hops, starts were up to 7 s late, and up to 18 s during a rolling upgrade. | Known already. |

In the third run of 1,000 relays, the check called one start squeezed in. That start was sent 2.1 s before a deep fade, when its groups' base load was at most 72%, and its `ok` came 0.6 s into the fade and said `preempted`. It ran 2.6 s later, with no overload.
`air.squeezed` took that first active grant for the admission, and counted the seats of the preempted streams against it. That check has not been corrected.

Three followers among the 600 relays were flagged for giving up. The one that was traced had a preempted stream on a broken route, which the check does not recognise, since such a grant has no path.

### Prices after an upgrade

Three runs of `make upgrade-test` each had one relay that showed over three times its old price at the first look after its upgrade, and was still rising. That check looks once a second.
`packages-outwards` was played again with a look every 0.05 s. The relay had 1.06 before, 1.24 at its first answer, 2.74 after 0.4 s and 4.34 after 1.9 s. So it had resumed from its saved price, and its groups had filled as its neighbours' streams returned.
The other two flags have the same shape, and were not reproduced. The check has not been changed, so it can flag this again.

## Finds of the rehearsal

| find | outcome |
| --- | --- |
| **The packaged gate could not start on Debian 12.** Its kernel, 6.1, refused the classifier from a process without `CAP_PERFMON`. Every other test had run on a newer kernel. | Fixed. |
| That kernel also refused the relay's program that keeps classes through a flush, and the relay only logged it. | Fixed, and `make deb-test` now fails on that line. |
| The history counted the time in which a relay was dead as time with no traffic. One minute said 2,130 kbps for 3,239. | Fixed. |
| A gate that started in a fade, behind a queue that downloads had filled, left calls waiting 0.13 to 0.2 s, after 3 of 10 restarts. | Fixed. It showed in none of the next 11. |
| **Wrong.** In `shifting-hearing`, a stream was preempted for 3 s although it fitted at 93%. | Listed. It did not recur in simulation, or in the final run. |
| The library of 1.x can start no stream at a 4.0 relay, since it always sends `unanswered`. So `make upgrade-test` could not be played. | That field's removal was meant. The test now begins from 3.0.0, so no run has a 1.x library or gate. |
| Among 100 relays on four full cores, one stall was reported after 3.4 s. | Its home was short of processor time, which is a known issue. Two more such runs were only late. |

[Six runs](trying-the-last-fixes-of-4.0.md#make-outside) had been wrong or hung on overloaded cores. They were played again at `cb7cfd6a`.
`pauses-toward-the-home` and `downloads-on-a-full-mesh` were kept, and `second-client` and `crowd-at-a-slow-home` were only late. `shifting-hearing` had the preemption above.
`rolling-upgrade` had not hung: it was at its last restart when its 440 s were over. At the frozen commit it ended after 389 s.

## Mistakes

- `packages-with-kills` recorded one long crash, although the migrated relay ran between two kills. Streams that rightly resumed were called stale. The record was corrected, and reviewed.
- Two of the new checks took a sender's own stall, which keeps its version, for a version that had not risen.
- Net-SNMP writes over its settings when it starts, which first looked like a gate that never read a restarted radio again.
- The first attempt to look at prices more often ran the new code on every relay, since `PYTHONPATH` reached the old packages. It was discarded.
- The simulated tests ran beside the first minutes of the final run, at a low priority. The second run of 1,000 relays shared its cores with the real-time tests.

## What was not checked

- No real radio, no real board, no arm64 package, and no mesh on several machines.
- A crash here is a SIGKILL, so no unsynced write was lost. The disks of a, b and the first run of d were in memory.
- Runs a and b have fixed routes and no packets. In b nothing fades and every base layer fits, so a revision that must be refused was never asked for.
- Behind the box there were 18 households, of which 11 were busy, and a tree of two levels. Only the reader for airMAX was used. The kernel had no fq_codel. LibreQoS's files were read only in the rehearsal, under systemd.
- Prices between relays, several gates, misfiled households, a relay at a tower, villages' origins, the map's contents, and players other than ffmpeg.
- The history's days and years, and a booking that begins later.
- The other runs of `make outside`, and `make soak`.
