# Starts in a queue

**The problem.** Chaos seed 717803 refused eight starts as `busy` at loads of 0.60 to 0.71. They had waited behind starts that were then refused themselves.
That was 1 run in 40,000, too rare to work on, so we made it common: `scramble` in `tests/protocol/test_bursts.py` has 80 starts within 1, 4 or 8 s on a
chain of 11 relays, at 180 ms and 5% loss, with air for about 25. A *rough* run also has fades, and cuts one relay off for 0.5 to 2 s.

| fresh seeds, from 1,000 | runs that broke `refusal` | starts refused wrongly, in 100 runs | mean wait for `ok` | slowest 1% |
| --- | --- | --- | --- | --- |
| steady, before | 22 of 200 | 67 | 2.87 s | 8.21 s |
| steady, now | 0 of 400 | 0 | 2.32 s | 5.60 s |
| rough, before | 29 of 200 | 110 | 2.91 s | 8.63 s |
| rough, now | 8 of 400 | 14 | 2.43 s | 7.57 s |

We had blamed starts whose turn came too late. That was the least of three causes.

1. **A turn began at the home.** The news of room went there from the group, and the ask came all the way back. So did the news of no room, while the
   other hops held air for nothing. Each hop knows the least offer on the path already, and now acts on it, as it does for higher layers.
2. **A waiting start took room in the group that blocked it,** so that it would not be overtaken. But most were blocked by several. As one group seated it,
   its row named the next, and by the time that had spread it had blocked others, which did the same. One trace had a group full of such starts for 2.5 s, with
   hardly one of them asking. Now only a start that asks takes room. The order keeps it from being overtaken for good.
3. **A turn that begins too late** keeps the air until the start times out, and those behind it time out with it. A start now stops asking if it is still
   waiting when less than a turn is left. It times its own path, so on a fast mesh it goes on for longer.

Rough runs, seeds 0 to 99, unless said otherwise ([the patch](experiments/turns-for-starts.patch)). One bad run can refuse 15, so the last columns say more than the first.

| design | wrongly refused (runs) | `busy` | mean wait |
| --- | --- | --- | --- |
| before (seeds 0 to 119) | 103 (18) | 594 | 3.00 s |
| no higher layers in air that a waiting start could use | 75 (15) | 494 | 2.94 s |
| **1: from hop to hop** | 6 (4) | 233 | 2.65 s |
| 1, and a hop reports no room before it has heard from the far end | 20 (3) | 230 | 2.52 s |
| that, and no higher layers, and rows that stop asking go twice | 22 (4) | 242 | 2.52 s |
| 1, the early report, and **2: no room while waiting** | 38 (3) | 182 | 2.42 s |
| the same, but with room kept for a start that only one group blocks | 18 (2) | 168 | 2.43 s |
| 1 and 2, seeds 0 to 199 | 13 (4) | 272 | 2.46 s |
| **1, 2 and 3**, seeds 0 to 199 | 2 (1) | 230 | 2.46 s |
| the same, but refusing at once when it is too late | 2 (1) | 452 | 2.46 s |

The second cause shows best in steady runs, where it took the slowest 1% from 7.9 s to 5.4 s. The early report cost 6% more bytes for 0.06 s. Refusing at once is
simpler, but says `busy` to many that would have learnt which group is full.

**What is left.** We traced four of the eight rough runs that still fail. In each, a break 2 to 4 s into the burst undid turns that were nearly over, and the queue began again with less than
half its time. No rule can end that: choosing starts so that no other fits takes a number of rounds that grows with the queue, and an answer is owed in 10 s.

## Why the slowest starts had got slower

On `evening` the slowest 1% had gone from 3.1 to 3.4 s to 3.55 to 3.72 s. We guessed at the queue. The cure above changed none of the three figures.

Of the 24 slowest starts on two evenings, nearly all had their echo, and then waited one to two seconds for room. A base layer is announced even without room, and others are then cut, which takes a round trip to
their homes. But budgets that were announced for higher layers, and not held yet, stayed where they were, though they can be given back at once. We did not find which
change had made that worse.

| design ([the patch](experiments/air-for-a-base-layer.patch)) | slowest 1%, seeds 1, 2 and 3 | starts over 3 s | busiest relay of `hubs`, seed 3 |
| --- | --- | --- | --- |
| before | 3.72, 3.66, 3.55 s | 54 | 299 kbps |
| plan at once on news of a base layer, or of air for it | 3.43, 3.44, 3.41 s | 47 | |
| while a base layer waits, give back all unused budget | 3.10, 3.35, 3.40 s | 29 | 302 |
| and holds that were not reported yet | 3.47, 3.30, 3.25 s | 35 | |
| give back only what is lacking, and plan at once | 3.24, 3.33, 3.44 s | 31 | 306 |
| **give back only what is lacking, and send less for each start** | 3.36, 3.31, 3.23 s | 30 | 296 |

Giving back costs new rounds of echoes. To pay for them, a start's hold goes once, not twice, for rivals need it only with the pledge; and the news that it is admitted or saved waits for company.
Alone, that took the hub to 289 kbps. Runs that differ by chance are about 3 kbps apart. Picture against the linear bound stayed within 0.001, and switches within 0.02.
The goal of 3.0 s is still missed.

At first guards gave way to any base layer. That hurt `faults`, where streams come back by the dozen, so now they do only for starts. Run again, `evening` 2 and `hubs` 3 gave
the same figures. `faults` still pays something, and we did not find whether for the giving back or for the slower news.

| `faults`, seeds 1 and 3 | picture, against the linear bound | switches | slowest 1% |
| --- | --- | --- | --- |
| before | 0.944, 0.947 | 2.67, 2.92 | 3.09, 3.33 s |
| for any base layer | 0.942, 0.938 | 3.13, 3.52 | 2.98, 3.25 s |
| **only for a start's** | 0.943, 0.943 | 2.89, 3.11 | 2.98, 3.25 s |

## A start that cannot be saved

It kept its base layer's air until its home reached a witness, for it might have been saved, and so could not be refused (seed 711702, `optimum`). With a full disk, that is for ever.

| option | why not |
| --- | --- |
| refuse it | A crash could bring back a stream whose sender was told no. |
| free the air, and come back like a stalled stream once it is saved | It would claim its place by rank, and evict streams that were admitted meanwhile, though no start may evict anyone. |
| **take it back: free the air, write its removal, and say nothing until that is safe** | chosen |

Then it is judged afresh, like any start. If its home crashes first and recalls it, it comes back at its rank, as a start that was saved just before a crash always could.
The wait is 5 s: shorter than a start waits in a queue, so that those behind it get their turn, and longer than a worn card takes to sync. With this change alone, seed 711702 passes.
In 1,000 chaos runs, 57 starts were taken back, and no promise was broken.

A second reader then found two things that this had made worse. With syncs of 3 s a save outlasts the wait, so starts were taken back and retried for ever: a try that
follows a saved withdrawal now gets 30 s. And a home's starts took the air by turns, 5 s each, so that another home's start timed out behind them, and they were then refused too (`refusal`, 2 of 6,000 runs
aimed at this). A home now takes up no start until its withdrawal is safe, which also replaced a table of names by one version.

## A start that is first heard of as admitted

A guard evicts at once if news says that the air has changed, and otherwise waits for late rows. A row that came into view already admitted counted as such news. That is right on a link
that has just come into view, which may be a new rival. On a link that the guard has watched for 2.5 s it is a start whose news came all at once, and that happened 28 times in the fair runs among 1,000.
We never saw it evict anyone, which needs an overload on paper at the same moment. It no longer counts, unless the start is saved too: news so late may have come through an outage, in which holds can race.
