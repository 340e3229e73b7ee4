# What 19 wrong runs of chaos were

At `2645efb2`, 19 of 5,024 fresh seeds were wrong, and [none had been traced](where-the-time-goes.md#chaos). This page traces the 15 that are not about starved stewards' cuts, and three older ones. Most are saved in `tests/lab/chaos/trials`.

| cause | seeds | outcome |
| --- | --- | --- |
| A steward kept the last reading of a guard that it had given up | 100083027069 | fixed |
| A dead relay was never given up | 100083027117 | fixed |
| Stand-ins came and went faster than a roll call | 100083506155, 100083530048, 100083011000 | fixed |
| The same, and the start was dropped after 20 s, just before it had every permit | 100083506022 | fixed |
| The same, while hubs also restarted and took over, or hearing flapped | 100083011151, 100083514077, 100083019024 | open as a kind. The first two pass since overloads' reports changed, and 100084400288 is saved in their place |
| A start's replicas died while it was being saved, and its cap then waited | 83831095 | open |
| A start was preempted just as its home admitted it | 83807103, 83729020, 50083009087, 50083025077 | the judge was wrong |
| A dip at the end of a wait of ten minutes | 50083017102 | the judge was wrong |
| Ten minutes after a lost disk, a new neighbour, and a withdrawn route | 94000112, 77501055, 100077100360 | the judge was wrong |

We traced them by printing each steward's view of one stream after every plan, and each rival that kept its clearance down. That must not call `Roll.clearance`, which calls the roll and so changes the run.

## A stale reading

A link was cut while a link beyond it was in a fade. The steward on the near side gave up the relays beyond the cut, and kept their claims for their seats. Thirteen seconds after the fade had begun, the cut healed and a stream's lead arrived before its guards' new readings. The steward counted 357 kbps for a link of 46 Mbps, and preempted the stream.
`Links._refresh` already took such a link for down, but nothing called it when the guard was given up. Now something does. Eight relays show it (`test_stale_facts.py`).

## A dead relay that kept its airtime for 107 s

A steward does not give up a silent guard while that guard's receiver owes an answer, since both may be cut off together. It looks every 0.5 s. But a waiting start renews the roll call as soon as each answer is in, so a receiver with a round trip of 1.02 s owed one at every look. The start thus kept alive the claim that it was waiting for.
An answer to a call from after the guard fell silent is now enough.

Our first guess was that the dead relay's beacons were still reported. We built a rule that freed a silent relay's flow once the hop before it had closed that flow. It mended the run, but no small scenario needed it, and a paused relay sends no beacons. We removed it.

## Stand-ins that come and go

A guard stands in for 1.62 s. Its zone's end begins a new era for all its members. A steward that is 0.8 s away then needs 3.2 s to get the new claims, call the roll and send a permit. Beside a link that fades deeply every 3 s, no start was ever cleared.
A stand-in now stays in office while a start or a resuming stream waits in its zone, for up to 20 s.

These are 108 fresh seeds that are aimed at stewards, and in which some start had waited for 7 to 30 s. Most of their long waits are rightful, beside dead relays. The second and third rows also have the fix of the stale reading.

| code | mean wait, up to 30 s | of 2,217 starts, over 10 s | over 15 s | late runs |
| --- | --- | --- | --- | --- |
| before | 6.19 s | 365 | 140 | 3 |
| a start's old claims do not count beside its new ones in the queue | 6.22 s | 367 | 142 | 3 |
| that, and stand-ins stay | 6.08 s | 349 | 133 | 2 |

An older run, 100079003000, left a stream stalled too long with at least one seed of losses in three. It now does with one in 20, by 0.85 s.

The queue does count a start twice after its relay has rejoined a zone. Mending that gained nothing, so we left it.

Our first version had a bug of its own, which those 108 runs and the saved ones did not show. Only an election took in that a steward which had been given up had answered again, and a stand-in that stayed held no election. So it never rejoined that zone, and kept waiting the very streams for which it stayed. That made four of the next 649 fresh runs wrong, and chaos's seed 39 late.

A start that was undecided after 20 s was dropped in case its sender had gone, unless it was queueing. Its sender then applied anew, and every zone began again. In three of these runs that cost 4 to 6 s. A retry now also keeps a start that meets no obstacle, for at most another 20 s.

Staying has a cost: one start has needed the permits of eight zones at once. And it does nothing for the first stand-in at each place, or for a hub that takes over. Two designs would remove the cause, and both change the rule of mutual exclusion, so they need the model checks first. We built neither.

- A stand-in could only cut, and own no links. Its members would be visitors, which leave without a new era.
- A relay that gets a new owner for its links, but leaves no zone, seems to need no new era.

## A guess at a rival, just after a partition

In the fresh run 100084300177, a steward had sought its members all through a partition. When that healed, their beacons came first. It took one of them for a live rival that cannot be heard, and stood in for its streams with 95% of the air. Such a guess waits 7 s before it preempts, but those counted from the start of the search. So it preempted a stream 20 ms before the missing relay rejoined.
It now also waits for 3 s from when it was made.

## A cap that waits after its start was confirmed

Two of a home's three replicas died in the instant when they had the start. The home founded a new panel, which committed the start, and said `ok` 6 s later. But the row still belongs to the old panel, so its cap waited for the dead. The judge takes an `ok` for proof that a stream's panel works.
The wait is safe. A design could probably give the start a new row, so the judge is unchanged.

## A preemption on real relays that we could not reproduce

In one run of `make outside SEED=501 ARGS=shifting-hearing`, two streams were preempted from 62.5 s until their fade ended, although they fitted. Their cause gave a load of 1.080. That is the load of the streams that should have run, and 0.13 more, which matches a stream that had stopped 1.7 s before and one small start.
The two that gave way were the lowest ranks that would free that much, so we suspect that a steward took the stopped stream for a straggler. Thirteen simulations of the same mesh, requests and fades chose no substitute, and preempted nothing needlessly. It stays Wrong.

## Where the judge asked for more than is promised

| the judge demanded | the documents say | it now allows |
| --- | --- | --- |
| A stream whose first grant is `preempted` has its full rank. | A stream ranks last until its steward has heard of its admission. The judge allowed that only once the stream had been `active`. | That first grant, if the stream does not fit beside all the others and its home has not restarted. |
| No dip before a start that has waited for ten minutes. | Every design makes room before the first packet, as [a review found](which-wrong-answers-no-design-avoids.md#findings-that-hold). | The last 3 s before the answer to a start that has waited for 600 s. |
| A listing within 615 s of a restart on a lost disk. | Ten minutes with a live neighbour. | 615 s with a live neighbour. |
| An answer from any home that has a live neighbour. | A new neighbour saves starts only once another has saved its arrival. | A wait, if no live neighbour's link ever worked before the last of the others died. |
| A route for every admitted start. | A home reads its routes every 0.1 s. | The load is judged on a route that was withdrawn within that time. |

All five make the judge looser, so fresh seeds are counted under both judges.
For the first, the home could hold back its `ok` until the steward has ruled again. That would only hide the same second without video from the judge, so we did not build it.

## Fresh seeds

These are 1,635 fresh seeds at `57c25553`: 1,045 of the usual kinds, 399 aimed at stewards and 191 with many paths. The target of 5,000 with no wrong run is not met. The code also has the changes to overloads and slow relays that were made meanwhile.

| judge | wrong | late |
| --- | --- | --- |
| as it was at `cb7cfd6a` | 3 | 2 |
| with the five corrections | 2 | 2 |

| seed | what chaos found |
| --- | --- |
| 84500557 | A preemption that only the corrected judge passes. |
| 100084500179 | An overload, and a start that seems squeezed in. Its home had admitted it just before a fade, and then took steps of 1.5 s, so the `ok` came 2 s later. It is the same at `cb7cfd6a`. |
| 100084600102 | An overload that lasts 0.65 s too long, among starved stewards. It is not traced. |

Neither of the last two is saved as a test. An earlier 436 seeds that were aimed at stewards had one wrong run, 100084400288.

## The final sweep

The question, written before machines were borrowed for it: how many of 5,000 fresh seeds are wrong on the frozen protocol, under the old judge and under the corrected one? They take half an hour of all 32 cores here, which the check on real processes needs at the same time.

It ran 5,040 seeds at `7413dec5`, on 24 machines of 8 cores. Each machine took 210 seeds: 15 from 84100000, six from 100084115000, two from 50084121000 and one from 60084123000, in steps of 1,000. Seeds 84100000 to 84100209 had been run once on earlier code.

| judge | wrong | late |
| --- | --- | --- |
| as it was at `cb7cfd6a` | 7 | 24 |
| with the five corrections | 6 | 24 |

At `2645efb2`, 19 of 5,024 were wrong and 25 late. The protocol was frozen before this sweep, so none of these is mended.

| seed | what chaos found | cause |
| --- | --- | --- |
| 100084115181 | An overload of 2.38 s, in fair conditions | Two relays came into earshot again. Each had given up the other's steward earlier, and so claimed nothing there until it had answered, 1.3 s later. A start was admitted meanwhile. The preemption then needed 1.1 s more. It is the same at `cb7cfd6a`. |
| 84102002 | Utility at 31% of the optimum | A link fell by 0.7%, which added 0.05% to a load of 94%. Its guard had no receipt after 0.56 s, and so stopped treating the fall as a wobble. It gave a notice whose deadline had already passed, and every guard of the village pinned its streams. The slow disk had no part. The seed passes at `cb7cfd6a`, and we did not find out whether that is by its draws. |
| 100084115184 | Starts unanswered for 32 s | After starved stewards and a hub's takeover, 15 starts queued in five zones. A start lost its turn in each zone whenever another had it queued, so they were worked off in waves of about 4 s. |
| 100084119164 | A start unanswered for 23 s | Starved relays and two new routes took 16 s. Then a hub that was up to 1 s away took over, and needed 6 s to clear the start. |
| 100084116012, 100084119030 | Overloads that lasted 0.11 and 0.24 s too long, among starved stewards | They are not traced. |
| 84107005 | A dip at the end of a wait of ten minutes | The corrected judge passes it. |

The first four are strict expected failures in `test_saved_runs.py`.
