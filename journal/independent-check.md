# An independent check of the promises

This check was written by someone who had not written airfare and had read none of its code or tests: only the mission,
the README, `docs/`, `--help` and the OpenAPI document. It is `tests/outside/`, and imports nothing of airfare. In the second
round the promises were listed afresh, on the same terms, and the check was made stricter.

```sh
for seed in 11 13 15; do .venv/bin/python -m tests.outside --seed $seed; done     # 6 minutes each; exits 1 on a breach
.venv/bin/python -m tests.outside --seed 12 --reroutes
.venv/bin/python -m tests.outside --seed 14 --relays 8 --households 60 \
    --faults empty-disk old-disk damaged-disk power-cut-empty-disk crash-loop failing-disk
.venv/bin/python -m tests.outside --seed 43 --seconds 180 --faults two-in-a-row three-in-a-row
```

They can run side by side, on about a core each. Run them as root, or no disk is made to fail. A seed fixes the mesh and the
draws but not the timing, so each run keeps its record, and `--judge RECORD` judges it again. `make test` has a short run.

## How it works

It draws a mesh (24 relays, three channels, 150 ms a hop, 2% loss, paths of up to 7 hops), works out routes and groups from
the documents' definitions, and starts `airfare up`. A hundred households, on bare sockets, start, follow, cap, ask why and stop.
They want more than fits: about two starts in three are refused. One try in five hangs up early, 15% of `ok`s are ignored and
asked again, starts are repeated during and after a stream's life, and some streams have two followers. Every relay's listing and
status are read each second.

Meanwhile twenty kinds of fault are dealt like cards, with rests of 0.5 to 12 s (16 s after a lost disk):

- SIGKILL of a busy relay, once, four times in a row, or during fades;
- at the instant of an `ok`: SIGKILL of the home with its disk kept, emptied or damaged (flipped bits, truncation); of the home
  and its neighbours with the home's disk old; of every relay, with the home's disk kept or emptied;
- SIGSTOP for 0.2 to 1.6 s, or for 3.5 to 12 s; a partition; one relay cut off; fades to between 0 and 70%;
- a disk that refuses every write, during fades;
- garbage, and real datagrams replayed whole, cut short and altered; a key rotation; a relay given the wrong key.

Two more are dealt only when named: two or three relays of the longest path die in a row, 0.2 to 1.1 s apart, from its far end.

A calm of 48 s follows, and last a power cut, after which each home must still list all that it acknowledged.
`test_doctored_records.py` writes 27 lies into an honest record, at least one for each check, and each is caught.

## The promises

| promise | check | how, or why not |
| --- | --- | --- |
| Nothing runs below its base layer; a rate is a layer | `base` | every grant seen in an event, an answer or a listing |
| An admitted stream gets its base whenever the bases fit; a stalled one resumes within 10 s, also on a new route | `service` | four times a second, once its route has been whole for 10 s; a neighbour's fault excuses only a home that has restarted, or a preemption |
| A stream is held on its route | `paths` | every active grant |
| Within 2 s every group is at or under 95%; no start, raise or reroute overloads one; no start is squeezed in | `overload` | every 50 ms, on the rates that followers have in force; only fades get the 2 s; a path counts up to its break, and a group on each side of a partition |
| A start is not refused with a whole route and bases at 90% or less; a refusal names the group | `admission` | every refusal, counting admitted streams only |
| `full` and a preemption name a true group on the route; `busy` comes only after 7.5 s | `causes` | every refusal and preemption |
| Preemption follows the rule, names the group, and is never caused by a start | `preemption` | every preemption |
| A cut-off stream is reported stalled within 3 s, even if a second relay dies | `stalls` | every stream that a fault cuts; more only where the table of known limits says so |
| A stall takes at most 1.07 s, 0.18 s a hop, and what further faults add | `stall_bound` | the same, with 0.1 s to do the harm and hear of it |
| Answers come within 10 s; stops and caps work during a stall | `answers` | every request, across its retries |
| A running home says something within 10 s, whatever fails around it; a response ends at a final state | `replies` | every try, and every follower |
| The mission's: utility is within 5% of the optimum after 30 s | `optimum` | an integer program of its own, twice a second |
| That of promises.md: within 5%, or one layer of one stream | `optimum_or_layer` | the same |
| An acknowledged start, stop or cap survives crashes, a power cut, and an empty, old or damaged disk; requests are idempotent | `durability`, `caps`, `finality` | every later listing, answer and grant |
| Versions rise across restarts and lost disks; a follower's first is fresh; final states are final | `versions`, `finality` | every grant |
| No false `ok` from a failing disk or without witnesses; cuts wait for no disk; the relay carries on afterwards | `no_false_ok`, `overload`, `answers` | every change asked of such a home |
| A restarted relay resumes from its prices | `prices` | its first status is within half to twice its last 8 s |
| Bad and replayed datagrams are counted and dropped; the key can be changed on a running mesh | `soundness` | they excuse no other check; a wrong key must stall streams |
| A sign of life every 0.3 s | `service` | followers give up after 1.25 s |
| Status codes, names, limits on bodies, tokens, abandonment, a locked store, a really full disk, `--trust-disk`, the examples in api.md | by hand | first round only, on two relays configured from configuration.md |
| Writes are synced before an `ok` | not checked | SIGKILL leaves the kernel's cache |
| No backlog passes 0.5 s; relays thin; `tc` enforces | not checked | clients cannot see it in an emulated mesh |
| A refused start that is sent again is judged again | not checked | no check asks whether a refusal was remembered |
| The library drops older grants | not checked | these clients are their own; what they are sent is checked |
| Changes of hearing, jumping clocks, over 5% loss, 1,000 relays, bounded tables, 4,096 followers, forgetting after ten minutes or 512 sessions | not checked | left to chaos, the benchmarks and the other tests |

## The third round

Nine runs on `53d1325`, each once and with no check changed: the second round's eight, and a fresh `--seed 51`. That is 54 minutes,
83,850 requests, 333 faults and 46 lost disks, at a load of 11 to 14 on 32 cores. The clients were never 0.1 s late.

| seed | lowest share of the optimum | slowest stall | breaches |
| --- | --- | --- | --- |
| 11 | 0.986 | 1.91 s | |
| 12, reroutes | 0.985 | 1.98 s | |
| 13 | **0.937** | 1.85 s | `optimum`, in all 31 samples (1) |
| 14, lost disks | 1.000 | 1.53 s | |
| 15 | 0.966 | 1.79 s | |
| 41 | 1.000 | 1.86 s | |
| 42, reroutes | 0.984 | 2.14 s | |
| 43, crashes in a row | 1.000 | 2.60 s | |
| 51 | 0.998 | 2.04 s | |

Every other check was kept in every run in which it fell due. **The mission's plain 5% was kept in 8 of 9 calms, and the documented
promise, 5% or one layer, in all 9.** No calm changed a layer after its 30 s. All 4,502 stalls came within what promises.md reckons.

1. **A calm can settle on less than it has already had. Open; the system's fault.** Seed 13 was at 99.4% 15 s after the last request,
   fell to 82.5% at 21 s, and stood still from 26 s on, at 12.96 where 13.81 fits. No single raise fits there; the optimum raises three
   streams and cuts four. Two of the three had those very layers until 19 s, when they were cut from 3,750 to 500 kbps and from 6,750 to 2,500.
   So the better layers were found and then given up. The times fit the 12 s of trading, but the record cannot show the cause.
2. **"One layer" is a wide allowance.** The check takes the largest layer of any stream: here 1.45, or 10% of the optimum. The shortfall was 0.85.
3. **`admission` and the ranking in `preemption` pass over the seconds in which routes are changing,** so they say little of streams that are changing paths.

promises.md has gained limits since the second round, but no promise. None of those limits was needed to excuse a case. One line was
missing from the list, and is now there as not checked: a refusal is not remembered.

## The second round

Eight runs on `9da1b6b`, each once: the six above, `--seed 41` and `--seed 42 --reroutes`. That is 47 minutes, 74,500 requests,
298 faults and 37 lost disks, at a load of 6 to 14 on 32 cores. The clients were never 0.1 s late. Later commits are not covered.

| seed | lowest share of the optimum | slowest stall | breaches |
| --- | --- | --- | --- |
| 11 | 0.993 | 2.01 s | |
| 12, reroutes | 0.983 | 1.98 s | |
| 13 | 0.955 | 2.08 s | |
| 14, lost disks | 0.986 | 1.54 s | |
| 15 | 0.982 | 1.70 s | 1 `admission`: the check's mistake (2) |
| 41 | 1.000 | 1.98 s | 2 `preemption`: the check's mistake (2) |
| 42, reroutes | **0.927** | 1.94 s | `optimum`, in 17 of 31 samples (1) |
| 43, crashes in a row | 0.993 | 2.44 s | |

Every other check was kept in every run in which it fell due. **The mission's plain 5% was kept in 7 of 8 calms, and the
documented promise, 5% or one layer, in all 8.** All 3,931 stalls came within what promises.md reckons, without the check's 0.1 s.

1. **A settled calm can be undone for the worse. Not seen in the third round.** Seed 42 stood at 98.0% for 19 s. Then, 37 s after the last request and 42 s
   after the last fault, one stream was cut from 1,500 to 500 kbps, which lost 0.66. Three small raises took its air, and gained 0.24. Utility
   fell to 92.7%, and stayed at 94.6% for the last 7 s of the calm. That fits a price that thaws, but the record cannot show it. Two other calms
   had two or three changes of layer after their 30 s, and stayed above 98%.
   After `d6f7712`, seed 42 stayed at 98.4% or more, and none of nine calms changed a layer late. A seed does not fix the timing, and a calm is watched
   for only 14 to 18 s after its 30, so that is no proof. Seed 13 lost as much, but earlier.
2. **The check gives no airtime to a link that has just come back.** `_base_load` leaves out a link that was down at any moment of its
   window, though its streams may be running again. In seed 15 the link had been back for 3.9 s. The load with the refused start was
   92.1%, as the refusal said, and not 84.1%; 3.9 points of that were a start whose `ok` came 0.16 s later. In seed 41 it had been back for 1.5 s, and the two streams would have made 97.1% and 98.8%.
   The mend is to take the link's lowest capacity above 0. With it all eight records pass both checks, and the first round's three
   needless preemptions in seed 11 are still caught. It makes a failing check pass, so a second person compared it with the contract before it landed.
3. **A stream was preempted at exactly 95%. Mended.** In a trial on `ecdfc3c` (`--seed 101 --seconds 110`), a stalled stream came back, and
   a lesser one was preempted though its base layer and its betters' came to 95.00%. The limit was a millionth under 95%.
   The other trial (`--seed 102 --seconds 110 --reroutes`) had a calm at 94.9%, within one layer.
4. **A cause may name a relay `?`.** No document said so, and api.md now does. `causes` lets `?` stand for any relay.
5. **The deck hardly tested two faults in a row on one path**: in seven runs no stream that two faults touched was active for over 0.11 s.
   Hence `two-in-a-row` and `three-in-a-row`. A forgiven outage, or a frozen home, with the news in hand is still not dealt on purpose.
6. **Two runs that start together can pick the same ports**, and one then fails to start. Seed 42 did, and was started again by itself.

## The first round

There were 27 runs of 8 to 40 relays, the last 14 on `e83adee`: 100 minutes, 127,000 requests, 562 faults and 71 lost disks, at a load of 24 to 110.
Stalls were allowed 4.25 s after two faults. All was kept but `optimum`, `admission` and `preemption`.

| finding | since then |
| --- | --- |
| Utility was more than 5% short in 10 of 26 calms, and stayed at 90 to 95% in 8. One large step would have paid, had others stepped down. | 1 of 8 |
| Calms did not always settle: two dips to 85% and 84%, one deeper than a layer. | One dip, to 92.7% |
| In a burst of 100 starts, two were refused as `busy` at base loads of 74% and 87%. 4% of refusals were `busy`. | Mended (`cb8ee50`); 0.4% are `busy` |
| Five of 1,140 preemptions were for a start that was then refused, one at a load of only 70%. | None of 514 |
| `--trust-disk` did not start a relay with no live neighbour. The documents did not define load, utility, `busy` or `cancelled`. | The documents say so |

The check made mistakes then too. It took utility to be weight times quality, so calms passed that should not have. It counted starts that were never admitted
among the base layers, which excused nearly any refusal. Its failing disk was a limit on file size, which also killed relays; now the store's
files are made immutable. Python's garbage collector paused its clients for up to 1.1 s, and is now off.

## The namespace test, after its edit

`tests/radio/linux/test_valley.py` failed in 3 of 31 runs, the protocol was mended (`81fd0b7`), and the test was then edited (`5905e87`).
It is as strict as before. Every limit, wait, rate, sender and assertion is unchanged, and the home's crash comes after all the old steps. What changed is
the start: the detour's babeld comes up last, so runs no longer begin with babeld leaving the detour, and the test no longer waits for the detour's own routes.

To see whether that hides the bug, both versions were run against the code from just before the fix:

| test | failed with "waited 60 s for a detour" |
| --- | --- |
| before the edit | 3 of 56 |
| after it | 2 of 56 |

Two of the old test's three failures were among its 17 slow starts, which the new one avoids. So few cannot show a difference. Either
version catches that bug in only about one run in twenty; `tests/protocol/test_recovery.py` has tests of dead ends that do not depend on luck.
