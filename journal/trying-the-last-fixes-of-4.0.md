# Trying the last fixes of 4.0

Many recent bugs were regressions. So a model that wrote none of these fixes tried them on real processes and a real kernel, as they landed, and compared what failed with `8976c1ae`. It had four cores of a machine that other work kept busy.

## What was found

| find | at `8976c1ae` | outcome |
| --- | --- | --- |
| The room for films stayed at a tenth. Beside two streams of 8 Mbps on a sector of 18.5, a player kept to 0.4 Mbps. | There was no room. | Fixed. 1.5 times a use of 7 to 9% was rounded to 10%, in which the use could not grow. It is now rounded up, and the player gets 2.5 Mbps. A second player went from 1.5 to 3.7. The cost on simulated 802.11 was not measured. |
| One upload from a roof that states 19 Mbps and has 6.6 left its sector's downloads and film 3.1 Mbps, against 17.5 unshaped. | the same | Open: `tests/gate/test_slow_uplink.py`. By reading, the upload's airtime seems too small to be cut, while its queue raises the whole group's price. |
| For 3 to 7 s after a gate started, households with weights of 3 and 1 got equal shares. | the same | Fixed in the gate, which now drains its relay's queue. |
| `why` knew of no full link, 5 s after a fade had cut a stream. | the same | Fixed: a link stays full for 3 s. |
| `doctor` and `airfare_link_capacity_kbps` left out a stated link that had faded. | not run | Fixed. |
| `doctor` advised `airfare radios` for a household behind the wrong link. | It knew of no such household. | Reported, and not tried again. |
| In one soak, calls' 95th percentile was 0.13 s from 6 to 21 s after a relay came back. | not run | Open, and not traced. |

## What held

- **Rises that skip the wait for fences.** Five waves of three to eight small starts ran beside 20 downloads on one channel, with a queue of 0.1 s. No base packet was lost, and none waited over 35 ms.
- **Oversold minimums.** A player beside two minimums of 16 Mbps went from 0.4 to 2.5 Mbps. In a fade it no longer froze, where it had frozen for 23 s of 35.
- **Calls beside streams.** In a fade they lost nothing, where they had lost 33 and 88%.
- **Unlisted households.** All three were found, including one that only uploaded.
- **Fourteen flushes of the firewall,** 1.3 s apart, cost two streams and two calls nothing measurable.
- **TCP behind a router that drops it** stalled after 11 s and resumed 1.5 s after the repair. It had stayed `active`. An upload, a fade, a flush and a killed player stalled nothing.
- **A gateway with 4,000 stops** went through eight faults in a row, with three lost disks and an old one. An independent checker found no broken promise, and streams were back within 2.1 s. With 3,000 streams, a crash cost 5.2 s.
- **Two emulated valleys** of 14 relays, `faults` and `storm`, broke no promise by an independent checker. It left out the optimum.

## The gate's tests under noise

All 208 real-time tests of `tests/gate` and `tests/radio/linux/arrival` ran once at `8976c1ae`, with every process paused for 0.2 to 0.4 s about every 4 s. Four failed, and each was run four more times.

| test | failures in 5 | cause |
| --- | --- | --- |
| weights of 3 and 1, with a gate | 5, and 1 of 7 with no noise | the gate's first seconds, above |
| a learned fade is named as the bottleneck | 1 | `why`, above |
| a long download beyond the last relay | 2 | It got 4.2 and 4.5 Mbps, where 5 are expected. No base packet was lost. Not traced. |
| two gates' uploads keep the queue short | 1 | The median wait was 0.15 s, where 0.1 is expected. Not traced. |

## `make outside`

132 runs were played with three new seeds, at three commits. Some names were played twice. 82 kept every promise, 40 were only late, 9 were wrong and 1 hung. Most of the late ones wait for a dead replica by design. Of the late runs, 20 were compared, and none showed a regression.

| run | at `8976c1ae` | what it is |
| --- | --- | --- |
| `greedy-viewer-through-a-fade` | failed | The run was out of date. It asked for a variant by its bare name, which [makes that its base layer](no-guessed-base-layers.md#a-variant). It now follows the playlist, and is kept. |
| `start-behind-a-lost-start` | hung | The run killed its home's only replica. With two more neighbours it plays, and shows a start that waits 14 s behind a seat. |
| `fade-on-the-eighth-hop` | late too | The sender slowed one hop's delay after its neighbour woke from a pause. So that relay held the cut, which is a proved limit. |
| `upper-layers-in-a-long-loss`, `starts-in-losses-with-no-way-round` | the same | A rival is silent for over 23 s, with no way round. |
| `eighty-streams-through-a-fade` | the same | Streams stalled on full cores. |
| `tails-under-faults`, seed 6 | It was 5.1 s late, with a start of 12 s and one needless refusal. | Side by side, the new code had only starts of up to 11.4 s. So its lateness is no regression. |
| `pauses-toward-the-home`, `shifting-hearing`, `second-client`, `downloads-on-a-full-mesh`, `rolling-upgrade`, `crowd-at-a-slow-home` | not run | They were wrong or hung on cores that were far too full, where one relay took 27 s to come back. They were not played again, so they show nothing either way. |

## Mistakes

- Nine runs of `make outside` beside other tests were too many for four cores, which spoiled those six runs.
- Another trial overlapped the first three minutes of a soak, in which most of its complaints fell. A film at half its speed from 470 to 500 s, and one window of calls, came later and were not traced. A second soak of six minutes had the cores to itself: two seeds passed, and the third had the calls above.
- Several runs with old disks seemed 8 s later than at `8976c1ae`. Their streams resumed at the same moment. The old code's relays had only booted later, on busier cores, and lateness counts from the boot.
