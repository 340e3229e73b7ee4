# An independent check of the promises

This check was written by someone who had not written airfare and had read none of its code or tests: only the mission,
the README, `docs/`, `--help` and the OpenAPI document. It is `tests/outside/`, and imports nothing of airfare. In the second
and fourth rounds the promises were listed afresh, on the same terms, and the check was made stricter.

```sh
for seed in 11 13 15 41 51 61 71; do .venv/bin/python -m tests.outside --seed $seed; done   # 8 minutes each; exits 1 on a breach
for seed in 12 42; do .venv/bin/python -m tests.outside --seed $seed --reroutes; done
.venv/bin/python -m tests.outside --seed 14 --relays 8 --households 60 \
    --faults empty-disk old-disk damaged-disk power-cut-empty-disk crash-loop failing-disk
.venv/bin/python -m tests.outside --seed 43 --seconds 180 --faults two-in-a-row three-in-a-row
disks="restart-unwritable unsaved unsaved-crash unsaved-empty-disk unsaved-old-disk"
.venv/bin/python -m tests.outside --seed 62 --reroutes --faults $disks frozen-home link-down partition
.venv/bin/python -m tests.outside --seed 63 --relays 8 --households 80 --faults $disks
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

Eight more are dealt only when named, so that a seed's deck stays as it was:

- two or three relays of the longest path die in a row, 0.2 to 1.1 s apart, from its far end; or its far end dies, and its home freezes with the news in hand;
- a relay restarts on a disk that stays unwritable for 12 s more;
- a home, or all its neighbours, cannot write for 5 to 11 s, while one link fades and another goes down, so that starts are taken back and
  preemptions wait. The home may then die, just before or just after the disks mend, and come back with its disk kept, empty or old.

Three calms of 48 s follow: one as the faults left the mesh; one after a power cut, when each home must still list all that it
acknowledged; and one in which a relay stays dead and a link stays faded.
`test_doctored_records.py` writes 36 lies into an honest record, at least one for each check, and each is caught.

## The promises

| promise | check | how, or why not |
| --- | --- | --- |
| Nothing runs below its base layer; a rate is a layer | `base` | every grant seen in an event, an answer or a listing |
| An admitted stream gets its base whenever the bases fit; a stalled one resumes within 10 s, also on a new route | `service` | four times a second, once its route, a detour too, has been whole for 10 s; a neighbour's fault or a failing disk excuses only a home that has restarted, or a preemption |
| A stream is held on its route | `paths` | every active grant |
| Within 2 s every group is at or under 95%; no start, raise or reroute overloads one; no start is squeezed in | `overload` | every 50 ms, on the rates that followers have in force; only fades get the 2 s; a path counts up to its break, and a group on each side of a partition |
| A start is not refused with a whole route and bases at 90% or less; a refusal names the group | `admission` | every refusal on a route that was whole and steady, counting admitted streams only, on every route that they may have had |
| `full` and a preemption name a true group on the route; `busy` comes only after 7.5 s | `causes` | every refusal and preemption |
| Preemption follows the rule, names the group, and is never caused by a start | `preemption` | every preemption, also while routes change; but with reroutes, neither this ranking nor `admission` is judged within seconds of a power cut |
| A cut-off stream is reported stalled within 3 s, even if a second relay dies | `stalls` | every stream that a fault cuts; more only where the table of known limits says so |
| A stall takes at most 1.07 s, 0.18 s a hop, and what further faults add | `stall_bound` | the same, with 0.1 s to do the harm and hear of it |
| Answers come within 10 s; stops and caps work during a stall | `answers` | every request, across its retries |
| A running home says something within 10 s, whatever fails around it; a response ends at a final state | `replies` | every try, and every follower |
| The mission's: utility is within 5% of the optimum after 30 s | `optimum` | an integer program of its own, twice a second, in all three calms |
| That of promises.md: within 5%, or one layer of one stream | `optimum_or_layer` | the same |
| An acknowledged start, stop or cap survives crashes, a power cut, and an empty, old or damaged disk; requests are idempotent | `durability`, `caps`, `finality` | every later listing, answer and grant |
| A start that is taken back is shown to nobody, and a refused one is not kept; a preemption that was told is never withdrawn | `durability`, `finality` | a stream that was once shown is always listed, and a refused one never; nothing runs after `preempted` or `gone` |
| A relay that restarts on an unwritable disk runs and carries others' streams; its own stay stalled | `unwritable`, `service` | every such restart |
| Versions rise across restarts and lost disks; a follower's first is fresh; final states are final | `versions`, `finality` | every grant |
| No false `ok` from a failing disk or without witnesses; cuts wait for no disk; the relay carries on afterwards | `no_false_ok`, `overload`, `answers` | every change asked of a home whose disk fails, or all its neighbours' disks, or that is cut off |
| A restarted relay resumes from its prices | `prices` | its first status is within half to twice its last 8 s |
| Bad and replayed datagrams are counted and dropped; the key can be changed on a running mesh | `soundness` | they excuse no other check; a wrong key must stall streams |
| A sign of life every 0.3 s, with the age of any doubt | `signs_of_life`, `stalls` | followers give up 1.05 s after the last, or after a doubt began, and must never have to while the home runs |
| Status codes, names, limits on bodies, tokens, abandonment, a locked store, a really full disk, `--trust-disk`, the examples in api.md | by hand | first round only, on two relays configured from configuration.md |
| Writes are synced before an `ok` | not checked | SIGKILL leaves the kernel's cache |
| No backlog passes 0.5 s; relays thin; `tc` enforces | not checked | clients cannot see it in an emulated mesh |
| A start that cannot be saved frees its air after 5 s | in part | `admission` gives it no air at all, but only a rival's refusal would show that it kept some |
| `doubted_s` in the answer to a start | not checked | these clients send only on grants that they follow |
| A refused start that is sent again is judged again | not checked | no check asks whether a refusal was remembered |
| A resumed stream keeps its rank | `preemption` | it is ranked by its first start throughout |
| What holds always, holds under any delay, duplication or reordering | in part | only 2% loss, pauses and replayed datagrams are dealt |
| A preemption on a detour that never carried the stream is withdrawn; a home that cannot save a start takes up no other | not checked | no check asks for either |
| The README's results, the video server and the map | not checked | left to the benchmarks and the other tests |
| The library drops older grants | not checked | these clients are their own; what they are sent is checked |
| Changes of hearing, jumping clocks, over 5% loss, 1,000 relays, bounded tables, 4,096 followers, forgetting after ten minutes or 512 sessions | not checked | left to chaos, the benchmarks and the other tests |

## The fifth round

Thirteen runs on `0eb290c`, each once and with no check changed: the fourth round's twelve, and seed 71. That is 96 minutes, 126,900 requests,
528 faults and 67 lost disks. The load on 32 cores was about 10, and the clients were never 0.1 s late. **There was no breach.**

| seed | 11 | 12 | 13 | 14 | 15 | 41 | 42 | 43 | 51 | 61 | 62 | 63 | 71 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| lowest share of the optimum | 1.000 | 1.000 | 0.999 | 1.000 | 1.000 | 1.000 | 1.000 | 0.999 | 1.000 | 1.000 | 1.000 | 1.000 | 1.000 |
| slowest stall, s | 2.00 | 2.20 | 1.85 | 1.38 | 1.85 | 1.99 | 2.04 | 2.56 | 1.79 | 1.86 | 1.93 | 1.35 | 2.01 |

None of the 39 calms changed a layer after its 30 s. All 6,394 stalls came within what promises.md reckons, even without the 0.1 s that the check adds.

The fourth round's breach did not recur. Seed 41 dealt the same crash and fades, and the two streams that they both cut and evicted were told after 1.13 and 1.31 s,
where 1.79 and 1.61 s are reckoned. In all runs there were 14 such streams, each at least 0.29 s within its bound. One, in seed 13, was stalled 0.08 s before it was
told `preempted`, as `0eb290c` intends. The other 13 were told `preempted` with no stall first, so the evidence for the mend is thin: no fault aims at that moment.

## The fourth round

Twelve runs on `fa295a1`, each once and with no check changed: the third round's nine, and three fresh seeds. That is 88 minutes,
113,800 requests, 502 faults and 56 lost disks. The load on 32 cores was 72 as they began, and under 20 from the third minute. The clients were never 0.1 s late.

| seed | lowest share of the optimum, in three calms | slowest stall | breaches |
| --- | --- | --- | --- |
| 11 | 1.000 | 1.86 s | |
| 12, reroutes | 1.000 | 1.93 s | |
| 13 | 1.000 | 2.11 s | |
| 14, lost disks | 1.000 | 1.54 s | |
| 15 | 1.000 | 1.85 s | |
| 41 | 1.000 | 2.05 s | **1 `stall_bound`** (1) |
| 42, reroutes | 1.000 | 2.09 s | |
| 43, crashes in a row | 1.000 | 2.29 s | |
| 51 | 1.000 | 2.19 s | |
| 61 | 1.000 | 1.87 s | |
| 62, reroutes and unwritable disks | 1.000 | 2.25 s | |
| 63, unwritable disks | 1.000 | 1.39 s | |

Every other check was kept in every run in which it fell due. **All 36 calms were at the optimum,** and none changed a layer after its 30 s, in the 14 to 18 s
that it was watched. All 6,242 stalls came within 3 s, and all but one within what promises.md reckons.

1. **A stream whose preemption is being saved is not stalled by a break. The system's fault; mended by `0eb290c`, as far as the fifth round shows.** In seed 41 a relay died, and 1.07 s later
   the link to it faded, which evicted a stream of two hops. Its home knew of the break 1.36 s after the crash, for it stalled another stream then. It left this one
   active until it could say `preempted`, at 1.60 s, where promises.md reckons 1.43 s. Three more streams were as late for the same reason, by 0.22 to 0.24 s, but within their bounds.
2. **Unsaved changes gave no wrong answer.** In seeds 62 and 63, 70 starts waited over 8 s on failing disks and 106 preemptions over 3 s; the home crashed
   meanwhile in 26 and 52 of them. Clients cannot see a preemption being withdrawn, so the record does not show that any was.
3. **A restart also waits for witnesses that can write. The check's mistake, and a gap in promises.md, which now says so.** In a trial (`--seed 205`), a home's only
   neighbour lost the use of its disk 0.6 s after the home restarted, and a stream stayed stalled for 13 s. protocol.md requires that, or versions could go back.
   `service` now excuses a home that has answered nothing since its restart, while its own disk or too many witnesses' fail (`16fdde8`). That made a failing check pass, so a second person compared it with the contract, and accepted it.

That was the only breach in nine trials (seeds 201 to 209) on earlier commits, whose 27 calms were all at the optimum too.

Before the round the check gained the rule about doubts, two calms, six faults, `unwritable` and `signs_of_life`. A frozen home may now add 0.43 s to a stall, and not 1.25 s.
`admission` and `preemption` no longer pass over reroutes: on the third round's record of seed 12 they judge 1,351 refusals in place of 833, and the rank of all 62 preemptions in place of 38.

## Earlier rounds

Each run had one calm.

| round | commit | runs | requests | faults | calms within 5% | lowest share | slowest stall |
| --- | --- | --- | --- | --- | --- | --- | --- |
| first | the last 14 on `e83adee` | 27 | 127,000 | 562 | 16 of 26 | 0.84 | allowed 4.25 s after two faults |
| second | `9da1b6b` | 8 | 74,500 | 298 | 7 of 8 | 0.927 | 2.44 s |
| third | `53d1325` | 9 | 83,850 | 333 | 8 of 9 | 0.937 | 2.60 s |

| round | finding | since then |
| --- | --- | --- |
| 1 | Eight calms stayed at 90 to 95%: one large step would have paid, had others stepped down. Two dipped to 85% and 84%, one deeper than a layer. | Not seen in the fourth round |
| 1 | In a burst of 100 starts, two were refused as `busy` at base loads of 74% and 87%. 4% of refusals were `busy`. | Mended (`cb8ee50`); 0.2% are `busy` |
| 1 | Five of 1,140 preemptions were for a start that was then refused, one at a load of only 70%. | Not seen again |
| 1 | `--trust-disk` did not start a relay with no live neighbour. The documents did not define load, utility, `busy` or `cancelled`. | The documents say so |
| 2 | A settled calm was undone: seed 42 stood at 98.0% for 19 s, and then fell to 92.7%. | Not seen since `d6f7712` |
| 2 | In a trial, a stream was preempted at exactly 95%. The limit was a millionth under it. | Mended |
| 2 | A cause may name a relay `?`, which no document said. | api.md says so |
| 3 | A calm settled on less than it had had: seed 13 was at 99.4% after 15 s, 82.5% at 21 s, and 93.7% from 26 s on. | Not seen in the fourth round |
| 3 | "One layer" is a wide allowance: there it was 10% of the optimum. | No calm of the fourth round needed it |

The check made mistakes too.

- It took utility to be weight times quality, so calms passed that should not have. It counted starts that were never admitted among the base layers, which excused nearly any refusal.
- Its failing disk was a limit on file size, which also killed relays; now the store's files are made immutable. Python's garbage collector paused its clients for up to 1.1 s, and is now off.
- It gave no airtime to a link that had just come back, which made one false breach of `admission` and two of `preemption` in the second round. It now takes the link's lowest
  capacity above 0. A second person checked that change, and the first round's needless preemptions are still caught.
- Its deck hardly tested two faults in a row on one path, hence the faults that are dealt by name. A forgiven outage with the news in hand is still not dealt on purpose.
- Two runs that start together can pick the same ports, and one then fails to start. Start them a few seconds apart.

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
