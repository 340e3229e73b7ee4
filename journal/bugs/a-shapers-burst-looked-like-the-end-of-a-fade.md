# A shaper's burst looked like the end of a fade

**Found by** a tester of [the fix that gave capacity back after a dip](a-lone-stream-stayed-low-after-a-fade.md), and by the reviewer of changed tests. A link that had faded to 1.5 Mbps went back to 14.8 again and again, and a start was squeezed in.

**Cause.** A train of six probes is 8 kB. Once the stream had slowed down, the shaper's bucket of 30 kB filled, and let whole trains through at the speed of the cable.

**Fix.** Only a thorough train can end a fade. It is repeated every 0.2 s, 15% longer each time, until its last probes are spread out or lost, or it has 40. The rounds drain the bucket, and only the last one is judged.

| in the model: 84 lasting fades of 150 s, with bursts of 4.5 to 100 kB | seemed over | packets lost |
| --- | --- | --- |
| before | 45 | 85,458 |
| each round six probes longer, every 5 s | 0 | 3,865 |
| each round 15% longer, and a rest of 2 s for each round | 0 | 68 |

With the first design, the round that found the bucket empty overflowed a short queue, and cost base packets.

**A second bug, with the same remedy.** After a dip of 5 s behind a long queue, nothing had been lost or timed, so no fade was noted and the link kept a tenth of its capacity. Now a fade is also noted when a link easily carries the very load that congested it.
Noting one after every deep cut was rejected: a steady rival that cannot be heard would then be forgotten again and again.

**Cost.** 640 kB of probes, and 5 s more, before a capacity returns. Behind a large burst it can be 30 s. A burst of over about 300 kB can still mislead, and has an expected failure.

**Tests.** In `tests/radio/capacity/test_bridged_fades.py`: `test_a_fade_behind_a_shapers_burst_never_seems_over_until_it_is`, and three former expected failures.
