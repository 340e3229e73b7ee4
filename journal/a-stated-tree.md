# One gateway manages a stated tree

## The problem

Plain links were a flat list of at most 128, with no shared air. A report had to fit 16 kB, and one row that LibreQoS accepts got a whole file refused. Behind a plain core router, a tower's queue could not be told from a sector's, since the gate knew no address of either.

## The decisions

| question | chosen | the other options |
| --- | --- | --- |
| HTB has six levels of links, and the interface and the first router take two | A deeper link has no class above its children's. Its limit is divided among them by max-min fairness at each step. The rule depends only on depth, so a reload moves few classes. | Folding the least loaded links would be more exact, but moving a class drops its packets. |
| Half duplex, and sectors on one channel | The same division, in airtime. Each member learns the whole air, so the others' bytes count in its totals. | A parent class cannot span two directions, or two towers. |
| A slow station | Its turns are shorter while its sector is full, and the sector's ceiling follows the mix. | Weights from prices failed: a link that films fill raises its price by only 3% a step, so a station with a cost of 8 kept about twice its airtime, and a minimum of 10 Mbps got 3.9. |
| Minimum rates | A longer turn. | HTB's own `rate` ignores the ancestors' ceilings, so minimums would overfill a link that has just faded. I did not build it. |
| Streams under a tower | A reading lists the limits that its link shares, and the steward makes a group of each. | Dividing the tower among its tails would refuse a start that fits once others are cut. It remains only where the links have different stewards. |
| Whose queue it is | A tower's witnesses are one household of each sector, idle ones too. A round is paired with its parent's. | Asking the parent only after a queue was seen threw the first answer away, which in a large tree was the only one before the overflow. |
| A station's learned capacity | It is a ceiling, and no cost. | It may only be the share that the sector's scheduler gave. |

## What failed on real traffic

The fluid model in `tests/gate/towers.py` passed every case of attribution at the first try. Real TCP through token buckets then showed these. The sector has 16 Mbps, and each figure is from one to five runs.

| case | before | the cause, and the change | after |
| --- | --- | --- | --- |
| the relay restarts beside its gate | 0.2 Mbps learned and a stream preempted, in 4 restarts of 5 | Packets were not counted while the gate had failed open. Ignoring a queue that stands unfed left 1 of 5. Ignoring probes from the lapse did the rest. | 0 of 10 |
| the gate is paused | 2 to 8 Mbps | The relay's own fence took over, and cut again and again. A relay with a gate now only counts. | 15 to 16 Mbps |
| uploads fade, with no timestamps | downloads at 1 to 3 Mbps | A small upload queue outlasted a trial of 1 s, and was put on the downloads. Longer trials alone left 3 to 8. Uploads that arrive at their known capacity now keep the blame. | 15 Mbps, with one dip to 8 in four runs |
| answers begin to come 30 to 150 ms late | 2 to 4 Mbps for 8 s | Each rise of the jitter counted as a growing queue, and lowered the limit further. Undoing cuts at an impossible fall alone left 3 to 8. Growth must now exceed the jitter too. | 15 Mbps |
| a fade to 1.5 Mbps | undone after 4 s, and a stream raised three times | A queue of 1.6 s needs longer to drain, and an overflow's losses counted as carried. | held, with no raise |
| a gate starts behind a full queue | never drained (fluid model) | The queue was taken for the route. A first round trip over 0.1 s is now tested with a cut. | drained |
| the gate restarts in a fade, under three streams | the streams were raised, and their queue became the baseline | The relay now keeps a learned limit for 20 s if the gate stops hearing the link. That alone left one run of three stuck, so it also keeps it while the gate is silent. | learned again in 9 restarts of 9 |
| a stream alone in a fade | raised into it every 2.5 s (fluid model) | Streams shared the households' figure. `steady.py` now keeps them a slower one. | at most 5 times in 2 minutes |

Two wrong guesses. Giving up, and forgetting the baseline, when a delay grew under a deep cut left a full queue for good after a fade that deepened for 2 s, so such a trial now only measures again. And an observer that wanted two sectors' delays to be equal before it blamed their tower put every real tower's queue on the sectors, so it now looks for delays that move together. Sectors behind a full tower still showed 40 ms of their own, which I did not trace; baselines that were taken under load are my guess. So an observer counts a sector's queue behind a tower's only above 80 ms.

## Scale

`python -m benchmarks.tree` has the figures, in `docs/tree.md`. No speed work has been done. In a profile with 30 fades, sending probes took about a quarter of the gate's time, the step a fifth, and building a report four times a second a tenth.
Building classes for 3,000 idle households took 20 to 100 s, so beyond the first 200 a household gets them when it is busy.
The slowest fades are those whose queue overflows before the link's turn to be probed, under senders that do not slow down. Some took over 20 s until lost probes counted as evidence, the probes' socket had a larger buffer, and a round with one dropped probe counted.

## Why there are still two learners

`radio/capacity/autorate.py` now serves only a relay with no gate and no file of households, and a relay's streams while its gate is down. I did not replace it. The gate's learner needs counters for both directions and pairs of probes, which come from the gate's classifier and its list of households. A relay in the middle of a mesh has neither, and its gaps carry streams that no limit can slow. The way to one learner is to run the gate's code in every relay that has a plain link, with each routed address as a household. That would delete `autorate.py`, `plain/fencing.py`, `plain/stamps.py` and the panel in `plain/targets.py`, about 700 lines.

## LibreQoS's files

The reader follows LibreQoS's `shaped_device.rs`, its reader of `libreqos_network.json` and its documents for version 2. Version 3 also shapes virtual sites, and ours does not, since `network.json` does not say which version it is for.
Of 138 variants of LibreQoS's three example files, two were misread in silence, both by leaving accents decomposed. That is mended. The others were read rightly, or refused with their place.
