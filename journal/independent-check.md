# An independent check of the promises

This check was written by someone who had not written airfare and had read none of its code or tests: only the mission,
the README, `docs/`, `--help` and the OpenAPI document. It is `tests/outside/`, and imports nothing of airfare.

```sh
for seed in 11 13 15; do .venv/bin/python -m tests.outside --seed $seed; done     # 6 minutes each; exits 1 on a breach
.venv/bin/python -m tests.outside --seed 12 --reroutes
.venv/bin/python -m tests.outside --seed 14 --relays 8 --households 60 \
    --faults empty-disk old-disk damaged-disk power-cut-empty-disk crash-loop failing-disk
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

A calm of 48 s follows, and last a power cut, after which each home must still list all that it acknowledged.
`test_doctored_records.py` writes 18 lies into an honest record, at least one for each check, and each is caught.

## The promises

| promise | check | how, or why not |
| --- | --- | --- |
| Nothing runs below its base layer; a rate is a layer | `base` | every grant seen in an event, an answer or a listing |
| An admitted stream gets its base whenever the bases fit; a stalled one resumes within 10 s, also on a new route | `service` | four times a second, once its route and its home's neighbours have been whole for 10 s |
| Within 2 s every group is at or under 95%; no start, raise or reroute overloads one; no start is squeezed in | `overload` | every 50 ms, on the rates that followers have in force; only fades get the 2 s |
| A start is not refused with a whole route and bases at 90% or less; a refusal names the group | `admission` | every refusal, counting admitted streams only |
| Preemption follows the rule, names the group, and is never caused by a start | `preemption` | every preemption |
| A cut-off stream is reported stalled within 3 s (4.25 s after two faults) | `stalls` | every stream that a fault cuts |
| Answers come within 10 s; stops and caps work during a stall | `answers` | every request, across its retries |
| Utility is within 5% of the optimum after 30 s | `optimum` | an integer program of its own, twice a second |
| An acknowledged start, stop or cap survives crashes, a power cut, and an empty, old or damaged disk; requests are idempotent | `durability`, `caps`, `finality` | every later listing, answer and grant |
| Versions rise across restarts and lost disks; a follower's first is fresh; final states are final | `versions`, `finality` | every grant |
| No false `ok` from a failing disk or without witnesses; cuts wait for no disk; the relay carries on afterwards | `no_false_ok`, `overload`, `answers` | every change asked of such a home |
| A restarted relay resumes from its prices | `prices` | its first status is within half to twice its last 8 s |
| Bad and replayed datagrams are counted and dropped; the key can be changed on a running mesh | `soundness` | they excuse no other check; a wrong key must stall streams |
| A sign of life every 0.3 s; the response ends at a final state | `service` | followers give up after 1.25 s |
| Status codes, names, limits on bodies, tokens, abandonment, a locked store, a really full disk, `--trust-disk`, the examples in api.md | by hand | two relays configured from configuration.md |
| Writes are synced before an `ok` | not checked | SIGKILL leaves the kernel's cache |
| No backlog passes 0.5 s; relays thin; `tc` enforces | not checked | clients cannot see it in an emulated mesh |
| The library drops older grants | not checked | these clients are their own; what they are sent is checked |
| Changes of hearing, jumping clocks, over 5% loss, 1,000 relays, bounded tables, 4,096 followers, forgetting after ten minutes | not checked | left to chaos, the benchmarks and the other tests |

## Findings

There were 27 runs of 8 to 40 relays: 100 minutes, 127,000 requests, 562 faults and 71 lost disks. The last 14 ran on
`e83adee`, and include the five above. The machine was busy throughout, with a load of 24 to 110 on 32 cores; that
can only make the promises about time harder to keep. The table leaves out what the check's own mistakes caused (see below).

| check | first 13 runs | last 14 runs |
| --- | --- | --- |
| `base`, `versions`, `finality`, `durability`, `caps`, `no_false_ok`, `prices`, `soundness` | kept | kept |
| `overload`, `stalls`, `service`, `answers` | kept | kept |
| `admission` | 2 needless refusals | kept |
| `preemption` | 1 breach | 4 breaches, of 1,140 preemptions in all |
| `optimum` | 5 of 12 calms short | 5 of 14 calms short |

1. **Utility stays more than 5% short in about a third of calms. Open.** In 8 of the 26 it stayed at 90 to 95% for good.
   In those that were looked into, one stream's large step would pay, but only if others stepped down. These meshes are hard: base
   layers take about 90% of the busy groups, so the whole optimum is worth only some 3 to 8 large layers. The audit allowed a shortfall of
   one layer, which promises.md did not say, and now does. All 8 are within that allowance. This check keeps the mission's plain 5%.
2. **A calm does not always settle. Open.** In two runs streams were cut and raised again more than 30 s after the last
   change, and utility dipped to 85% and 84% for 2 or 3 s. The second dip was deeper than one layer. The later runs
   had only smaller flips, of 2 to 4% of the optimum.
3. **Starts blocked each other in a burst. Mended** (`cb8ee50`). With 100 starts in 4 s, two were refused as `busy` after 7.5 s,
   at base loads of 74% and 87%. No needless refusal has been seen since, but 4% of refusals are still `busy`, as before.
4. **A stream can be preempted for a start that is then refused. Open, and now stated in promises.md.** Five streams
   were preempted though they fitted beside every admitted stream that outranked them, one at a load of only 70%. Each time a link
   had just faded or a relay had just come back, and the base layers pass 95% if better-ranked starts that were later refused are counted. This check
   counts admitted streams only, since a start "never evicts anyone", and prints both figures.
5. **`--trust-disk` did not start a relay that had no live neighbour at all**, though three documents said that it would.
   That is safe, and promises.md now says so.
6. **Gaps in the documents.** promises.md did not define load or utility. Starting a name that has been stopped gives
   `ok` and no stream, which catches whoever runs the examples twice. `busy`, `cancelled` and the limit of 32 layers were not
   explained. A relay with no store yet exits on a full disk. `airfare up` said nothing when a relay died.

So expect the commands above to exit 1 on `optimum`, and now and then on `preemption`. Any other breach is news.

### Mistakes in the check itself

- It first took utility to be weight times quality. Base layers then make up over nine tenths of it, and calms passed that should not have.
- The failing disk was at first a limit on file size. That also hit a file that the emulator keeps in memory, and killed relays.
  Now the store's files are made immutable, which refuses the same writes and no others.
- Python's garbage collector paused the clients for up to 1.1 s, so followers timed out and `service` complained. It is off now, and
  each run says how late its clients were.
- It first counted starts that were never admitted among the base layers, which excused nearly any refusal. Findings 3 and 4 appeared once it did not.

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
