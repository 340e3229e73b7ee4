# An independent check of the promises

This check was written by someone who had not written airfare and had not read its protocol or its audit: only the project's goals,
the README, `docs/`, `--help` and the OpenAPI document. It is `tests/outside/`, and its clients and checks import nothing of airfare, but for the runs that put the library itself to the test. In the second,
fourth, sixth and seventh rounds the promises were listed afresh, and the check was made stricter.

```sh
make outside ARGS="--jobs 48"                 # every run, with a fresh seed; exits 1 if wrong or hung, and 3 if only late
make outside SEED=3 ARGS="bad-air brief-dips" # only these; --help lists them
```

By the runs' own lengths, that takes about 13 minutes on 32 quiet cores. It needs root, `nft`, `tc` and `strace`, and the project's history. A seed fixes the meshes and the
draws but not the timing, so each run keeps its record, and `--judge FOLDER` judges them again. `make test` has a short run.

## How it works

It draws a mesh (24 relays, three channels, 150 ms a hop, 2% loss, paths of up to 7 hops, a third of its links lopsided, and in some runs all wobbling by 0.8%), works out routes and groups from
the documents' definitions, and starts `airfare up`. A hundred households, on bare sockets, start, follow, cap, ask why and stop.
They want more than fits: about two starts in three are refused. One try in five hangs up early, 15% of `ok`s are ignored and
asked again, starts are repeated during and after a stream's life, and some streams have two followers. Streams go to addresses. Half the followers
share their home's one WebSocket, through a client of our own, and half show no version when they come back. Every relay's listing and
status are read each second.

Meanwhile 21 kinds of fault are dealt like cards, with rests of 0.5 to 12 s (16 s after a lost disk):

- SIGKILL of a busy relay, once, four times in a row, or during fades;
- at the instant of an `ok`: SIGKILL of the home with its disk kept, emptied or damaged (flipped bits, truncation); of the home
  and its neighbours with the home's disk old; of every relay, with the home's disk kept or emptied;
- SIGSTOP for 0.2 to 1.6 s, or for 3.5 to 12 s; a partition; one relay cut off; fades to between 0 and 70%; dips of 0.12 to 1 s;
- a disk that refuses every write, during fades;
- garbage, and real datagrams replayed whole, cut short and altered; a key rotation; a relay given the wrong key.

Ten more have runs of their own:

- two or three relays of the longest path die in a row, 0.2 to 1.1 s apart, from its far end; or its far end dies, and its home freezes with the news in hand;
- a relay restarts on a disk that stays unwritable for 12 s more;
- a home, or all its neighbours, cannot write for 5 to 11 s, while one link fades and another goes down, so that starts are taken back.
  The home may then die, just before or just after the disks mend, and come back with its disk kept, empty or old;
- three homes die, each with a start in hand, and stay down for up to 18 s, while senders mark their starts `unanswered`;
- a busy relay runs for only 15% of every 40 ms, while links fade.

Three calms of 48 s follow: one as the faults left the mesh; one after a power cut, when each home must still list all that it
acknowledged; and one in which a relay stays dead and a link stays faded.
`test_doctored_records.py` writes 60 lies into an honest record, at least one for each check, and each is caught.

## The promises

This table is of the ninth round. [The list of promises](promise-list.md) has replaced it, and [its allowances are gone](bugs/checker-excuses.md).

| promise | check | how, or why not |
| --- | --- | --- |
| Nothing runs below its base layer; a rate is a layer | `base` | every grant seen in an event, an answer or a listing |
| A stalled stream resumes within 10 s, also on a new route | `service` | four times a second, once its route, a detour too, has been whole for 10 s; a neighbour's fault or a failing disk excuses only a home that has restarted |
| An admitted stream gets its base whenever it fits beside those above it that run | `resume` | twice a second, for each stream that has been preempted for 10 s, at 94.5% |
| No start is squeezed in, nor takes the seat of a stream that has just stalled or been preempted | `squeezed` | every admission |
| A stream is held on its route | `paths` | every active grant |
| Within 2 s every group is at or under 95%; no start, raise or reroute overloads one | `overload` | every 50 ms, on the rates that followers have in force; only fades get the 2 s; a path counts up to its break, each direction at its own capacity, with the conflicts that have lasted the 2 s |
| A start is not refused with a whole route and bases at 90% or less; a refusal names the group | `admission` | every refusal on a route that was whole and steady, counting admitted streams only, on every route that they may have had |
| `full` and a preemption name a true group on the route; `busy` is never a refusal | `causes` | every refusal and preemption |
| Preemption follows the rule, names the group, and is never caused by a start | `preemption` | every preemption; a stream that is shut out is no excuse; also while routes change, but with reroutes, neither this ranking nor `admission` is judged within seconds of a power cut |
| A cut-off stream is reported stalled within 3 s, even if a second relay dies | `stalls` | every stream that a fault cuts, with no allowance for further faults |
| A stall takes at most 1.07 s, 0.18 s a hop, and what further faults add | `stall_bound` | the same, with 0.1 s to do the harm and hear of it |
| Answers come within 10 s; stops and caps work during a stall | `answers` | every request, across its retries; a start has 20 s if it is behind one that lost its path |
| A running home says something within 10 s, whatever fails around it; a response ends at `stopped` | `replies` | every try, and every follower |
| Utility is within 5% of the optimum after 30 s | `optimum` | an integer program of its own, twice a second, in all three calms; a link that wobbles gives it its lowest capacity over 1.02 |
| An acknowledged start, stop or cap survives crashes, a power cut, and an empty, old or damaged disk; requests are idempotent | `durability`, `caps`, `finality` | every later listing, answer and grant |
| A start that is taken back is shown to nobody, and a refused one is not kept | `durability`, `finality` | a stream that was once shown is always listed, unless its sender says `unanswered` after a crash, and a refused one never; `gone` answers only a cap after a stop |
| A relay that restarts on an unwritable disk runs and carries others' streams; its own stay stalled | `unwritable`, `service` | every such restart |
| Versions rise across restarts and lost disks; a follower's first is fresh; only `stopped` is final | `versions`, `finality` | every grant |
| No false `ok` from a failing disk or without witnesses; cuts wait for no disk; the relay carries on afterwards | `no_false_ok`, `overload`, `answers` | every change asked of a home whose disk fails, or all its neighbours' disks, or that is cut off |
| A restarted relay resumes from its prices | `prices` | its first status is within half to twice its last 8 s |
| Bad and replayed datagrams are counted and dropped; the key can be changed on a running mesh | `soundness` | they excuse no other check; a wrong key must stall streams |
| A sign of life every 0.3 s, with the age of any doubt | `signs_of_life`, `stalls` | followers give up 1.05 s after the last, or after a doubt began, and must never have to while the home runs |
| A second fall does not restart an overload's 2 s | `one-fall-after-another` | only in that case; in drawn runs each fall has its own 2 s |
| A home with a live neighbour takes starts within 315 s of its restart; a sender that saw a lost commit is told `lost` | `follower-of-a-lost-commit`, `follower-with-no-version` | in real time, with the default `abandon_after_s` |
| A relay that is short of processor time keeps its streams and its cuts | `slow-processors`, `flood-across-a-slow-relay` | a slow processor excuses nothing in the first, and only late starts in the second |
| A start that is `unanswered` is judged afresh after a crash | `start-asked-again-after-a-crash`, `start-asked-again-much-later`, `asked-again` | with retries that come at once, from 0.6 to 60 s after the restart, and never |
| A start that says how long it has waited is refused only for a reason | `long-waits` | every other check; in all other runs, senders do not give `waited_s` |
| A recovered stream keeps its seats until its sender follows it | `sender-late-after-a-restart` | with a sender that is 0.4 to 5 s late |
| Each version works beside the one before, and can be rolled back | `rolling-upgrade` | every other check, while 16 relays change versions |
| The origin fetches only media from its server's folder, and one viewer cannot hold up another | `hostile-viewers` | by what reaches the server, and by a bystander's wait |
| Status codes, names, limits on bodies, tokens, abandonment, a locked store, a really full disk, `--trust-disk`, the examples in api.md | by hand | first round only, on two relays configured from configuration.md |
| Writes are synced before an `ok` | not checked | SIGKILL leaves the kernel's cache; `tests/daemon/test_power_cut.py` covers it |
| No backlog passes 0.5 s; relays thin; `tc` enforces | not checked | clients cannot see it in an emulated mesh |
| A start that cannot be saved frees its air after 5 s | in part | `admission` gives it no air at all, but only a rival's refusal would show that it kept some |
| `doubted_s` in the answer to a start | not checked | these clients send only on grants that they follow |
| A refused start that is sent again is judged again | not checked | no check asks whether a refusal was remembered |
| A resumed stream keeps its rank | `preemption` | it is ranked by its first start throughout |
| What holds always, holds under any delay, duplication or reordering | in part | only 2% loss, pauses and replayed datagrams are dealt |
| The README's results, video playback and the map | not checked | left to the benchmarks and the other tests |
| The library drops older grants | not checked | these clients are their own; what they are sent is checked |
| Changes of hearing, jumping clocks, over 5% loss, 1,000 relays, bounded tables, 4,096 followers, forgetting after ten minutes or 512 sessions | not checked | left to chaos, the benchmarks and the other tests |

## All the runs at `41a1802c`

This is the final protocol of 2.0. All 192 runs were played once, with seed 232027, 48 at a time on 32 shared cores, in about ten minutes. The runs had 174,100 requests and 2,055 faults. The cores were 72% busy, and the host stole 0.3%.
**136 kept every promise, 50 were only late, and 6 were wrong,** so the check still fails. None hung or was repeated. The host's disk filled about 15 s after the last record was written, which cut off only the closing summary.

Five wrong runs are the same five proved limits as at `f6970c3b`, below: three of old disk images, and two of a long loss. `shifting-hearing` and `member-who-floods` were now only late.

**The sixth, `bad-air`, is new.** A link was at 7% from 73.3 to 74.3 s, and dipped briefly to 18% at 75.8 s and to 15% at 77.1 s. At 78.2 s its second-ranked stream was preempted, although it fitted at 65% through both later dips, and lower ranks ran on.
It failed to fit only at 7%. So the likely cause is [the margin](the-kick-off-on-real-relays.md#the-long-overload) that judges a sinking group by its lowest capacity of the last 3 s. That is an inference: two small trials on the allocator alone did not repeat it.
The judge looks back 3 s from the preemption's arrival. A window of 6 s would excuse it, but the plain goal does not.

**Two runs missed the optimum,** which the judge counts as late and the known issues as wrong: `bad-air` fell to 72%, and `crashes-in-a-row` to 89%. By that standard seven runs were wrong. Neither was traced.

The late runs are sorted by their faults and the checks that failed. They were not traced one by one.

| runs | what was late | by up to |
| --- | --- | --- |
| 24 | Streams and changes, while replicas were away, disks were lost or unwritable, or two boxes had one name | 49 s |
| 12 | Starts of a crowd that wants more than fits, among faults | 29 s |
| 6 | Answers at starved or flooded relays, and the stream to a member who floods | 5.5 s, and 85 s |
| 3 | Stalled streams' return in `faults-that-overlap`, `steering-under-faults` and `tails-under-faults` | 1.3 s |
| 2 | Starts on a route that flaps, or behind a lost start | 17 s |
| 3 | A cut on the eighth hop, a slow stream's queue, and the notice of a village's power cut | 0.25 s |

The aim was at most ten late runs. Most of the first row must wait or risk a wrong answer ([the ledger's first limit](../docs/ledger.md#proved-limits)), and the judge excuses none of that, so the aim is out of reach with these runs. The other 26 have no such proof.

### Two arguments for limits

**Base layers under a falling capacity: proved, once narrowed.** A relay cannot tell a fall that goes on from one that has just stopped, so it may not preempt ahead. But a new low is not enough, since a preemption frees a whole base layer.
Another base layer must cease to fit within the time that news needs to reach a sender. Nor does the argument make the overload slight. In 13 simulated falls of 1 to 15% a second, which do not meet that condition, no overload lasted over 0.15 s. Twelve of them had hops of 10 ms.

**The dip before a start that has waited: not proved.** Handing airtime over does need a dip. But it falls in a steady state only because a start waits 40 s beside a silent relay, and that time is a choice.
With `DARK_STARTS_S` at 26 in place of 42, none of the three failing scenarios broke a promise. That would squeeze starts in during shorter losses, which is worse, so the dip stays a known issue.

## All the runs at `f6970c3b`

Someone who wrote none of the features played all 192 runs once, with seed 795684, 36 at a time on 32 cores. That took 11.6 minutes. The cores were 54% busy, and at most 81% in any 20 s, and the host stole 0.7%.
The runs had 174,062 requests, 2,087 faults and 104 lost disks. None was repeated, and no check was changed afterwards. **The check still fails.**

| commit | runs | kept | only late | wrong |
| --- | --- | --- | --- | --- |
| `32d8d91`, the last pass for 1.1.0 | 170 | 106 | 55 | 9 |
| `f6970c3b` | 192 | 138 | 47 | 7 |
| the same, without the ten runs of steering, long routes and tails | 182 | 131 | 44 | 7 |

The rows differ in their runs and seeds, and the first had fuller cores, so some of the fall in late runs may be the machine's.
Five of its nine wrong runs are still wrong. `flood-of-marked-packets` and `largest-ledger` (181 MB) are now kept. `two-old-disks-after-a-rollback` went with rollbacks, and `late-cap-with-no-number` was changed so that it no longer shows its proved limit.
**`more-requests-than-a-relay-takes` would be an eighth wrong run under its old limit.** It took 202 MB. Before the pass, its limit went from 200 MB to the 400 that the documents promise. The other runs of memory still allow 200. It has since been [put back](bugs/a-flooded-emulated-radio.md).

| runs | what was wrong | verdict |
| --- | --- | --- |
| `two-old-disks-and-the-right-one-off`, `-long-off`, `start-again-after-two-old-disks` | A stop and a cap were undone, and a start was not listed, until the right disk was back. | A proved limit. |
| `start-beside-a-loss-of-90-s`, `upper-layers-in-a-long-loss` | Starts and upper layers took a silent rival's air, for loads of 125% and 160%. | A proved limit, as there is no way round. |
| `shifting-hearing` | One stream that fitted at 94.0% was preempted for 2.3 s. | **An open bug,** of a kind that the pass of 1.1.0 did not show. |
| `member-who-floods` | The relay had 49, 115, 126 and 139 MB, 45 s apart, and should have stopped growing. | Probably a fault of the check, which is not proved. It was not wrong in 1.1.0. |

**The needless preemption.** Two links of one group faded, at 101.9 and 103.1 s. Their relays r01 and r04 named themselves as stewards from about 104.0 s, and the distant r06 again from 105.2 s. At 106.1 s the stream was preempted.
Its cause gives a load of 101.4%. The excess of 7.4 points equals the base layer of either of two starts that had been refused at 104.8 and 105.3 s, the first of which had a higher rank. That refusal's cause gives a base load of 430%, which is far too high.
So a refused start probably still counted when the steward took its links back. That is only an inference: 24 simulations of those streams and fades, with steady hearing and without the caps, did not repeat it.

**The flood.** In a separate play with a probe, the three flooded tables stopped at about 65,500 keys after a minute, and the count of Python's blocks stayed at 1.25 million. Memory still rose by 23 MB in the next two minutes.
The emulated radio may hold 16,384 datagrams in flight, which is about that much, and it once had 4,078. The run should be longer, or use a real radio, to settle this.

**One late run is wrong by the known issues' standard.** In `any-fault-rerouted`, utility was at 84 to 95% of the optimum for 18 s. The judge has always counted that as late, and it was not traced.
The longest stalls, of up to 48 s, were beside replicas that were off, apart from 75 s for the stream to the member who floods. Starts were up to 18 s late. No stall was reported later than 3 s, and `six-hundred-relays` kept every promise.

### Found while preparing

- **A neighbour that restarted in an unreadable format could go unnoticed for 16 s,** so `neighbours-with-no-common-format` had a group at 130% for 9 s. Its first datagrams are taken for replays until its earlier life has timed out, and it could fall quiet just before that.
  It now polls once more after 2 s. In 40 simulations, 8 took 16 s before, and now none takes over 2.75 s.
- **`airfare up` could not run plain routers.** It crashed at its start and on a fade, and any change by hand turned a relay's tails into silent neighbours. All were faults of the emulator, and are mended.
- **`rolling-upgrade` had not hung.** It sleeps for about 330 of its 440 s, and restarts relays 36 times. On saturated cores each restart took about 5 s. It now took 371 s, with its limit unchanged.

The judge now treats a tail as a path's last hop. With steering on, it allows any loopless path of up to 8 hops, counts a stream on its recent detours too, and gives one whose detour breaks 10 s to find another.
On six earlier records, its verdicts were the same before and after. A kill leaves the kernel's cache, so a lone gateway's power cut is checked only in two parts: it is killed at an `ok`, and it says no `ok` while its syncs hang.

## Both cores

The machine was shared, and far too full: the load average reached 275 on 32 cores, and clients ran up to 3.7 s late. So the late runs show little, and the two rows cannot be compared.

| core | commit, seed | kept | only late | wrong | no verdict |
| --- | --- | --- | --- | --- | --- |
| default | `4aa1b04b`, 672927 | 111 | 56 | 14 | 1: `rolling-upgrade` ran out of its 440 s |
| stewards, on 6 to 9 cores | `cbbd58c1` and `d2576b98`, 794692 | 114 | 47 | 11 | 10 were not played to their end, for lack of time |

Both were wrong in the five runs of proved limits that the next section lists, and in `more-requests-than-a-relay-takes` (203 and 205 MB, where it allows 200). Only the first of the following has been traced.

| core | runs | what was wrong |
| --- | --- | --- |
| default | `starts-in-long-losses-with-a-way-round` | In two of nine copies, a guard did not learn of its silent rival's link by the way round, and squeezed starts in after 43 s. A second play was kept. The relay at the far end had been starved just before, and an idle relay does not say that it has recovered, so floods spared it for good. A flood now asks such a relay (`test_once_starved.py`). That mend has run only in the simulator. |
| default | `bad-air` | A start that no longer fitted was admitted 3.8 s after a fade. |
| default | `any-fault`, `any-fault-rerouted` | Rates rose in a group that fades had overloaded 2 to 4 s before. |
| default | `slow-processors`, `unwritable-rerouted` | A start on a whole route was refused as unreachable. |
| default | `flood-of-marked-packets`, `household-at-a-gate` | Rates were too low. Both were kept in a second play on quieter cores. The check's own sender falls short when it is held up. |
| stewards | `lost-disks-and-new-names`, `faults-that-overlap` | A stream that fitted, at 92.6% and at 95.0%, was preempted about 2 s after a neighbour's restart. The causes gave base loads of 219% and 135%, so seats may be counted twice. |
| stewards | `lost-datagrams`, `any-fault-rerouted` | Starts on whole routes were refused as unreachable. |
| stewards | `eighty-streams-through-a-fade` | Stalls left the link underused. Both cores then failed so side by side on full cores. |

## The runs of 2.0

The ledger, the API, the handling of silent neighbours and the identifiers had been replaced, and an author had changed the judge. A reader who wrote none of that played the runs again.

**On 32 cores, at `61a23c9f`, with seed 20270108,** 177 runs were played in [six parts](experiments/outside-in-six-parts/play.py). 123 kept every promise, 31 were only late, 9 had a wrong answer, and **14 were cut off before their verdict.**
Those that were judged had 69,461 requests and 1,177 faults. The cut was the reader's mistake: the first part was given 420 s, which was too little for the 12 longest runs under load, and those are the ones that most often find something.
`six-hundred-relays` ran beside them, and was cut off too. So these counts cannot be compared with the 106, 55 and 9 below, where most of those runs were late.

| runs | what was wrong | since then |
| --- | --- | --- |
| `two-old-disks-and-the-right-one-off`, `-long-off`, `start-again-after-two-old-disks` | A stop and a cap were undone while the right disk was off. | A proved limit. Backups that are restored file by file wait instead. |
| `start-beside-a-loss-of-90-s`, `upper-layers-in-a-long-loss` | A squeezed start, and groups at 125% and 160%. | A proved limit, as there is no way round. The runs that have one were kept. |
| `largest-ledger`, `more-requests-than-a-relay-takes` | 212 and 204 MB, where the runs allow 200. | The service now allows 400. 1.1.0 took 214 and 197. The limit of the runs was left as it was. |
| `flood-of-marked-packets` | Other traffic had 4.4%. | At `6eaf7e95` it has its 5%. On saturated cores the stream then had 4,646 of its 5,455 kbps. Played once more at a higher priority, the run was kept. |
| `rules-in-the-kernel` | Beside an operator's own queue, the stream had 0 kbps. This was new. | At `6eaf7e95` it had 1,024. On saturated cores two other rates were off, by 10 and 14%. Played once more at a higher priority, the run was kept. |

**On five cores,** where lateness proves little, the runs that had been cut off were played as far as time allowed.

| commit | runs | wrong answers |
| --- | --- | --- |
| `36478e84` | `any-fault`, `asked-again`, `long-waits`, `unwritable` and five more, with 42,685 requests and 372 faults | None. Starts waited for up to 111 s on the saturated cores. |
| `b89d2447` | `upgrade-from-1.0.0`, `upgrade-from-1.1.0`, and four runs of memory | Only the two of memory, at 215 and 205 MB. 20,000 subscriptions take 124 MB. |
| `61a23c9f` | 91 directed runs, with `start-beside-a-long-loss` | The five proved limits above, and `follower-of-a-lost-commit`. |
| `6eaf7e95` | `any-fault-rerouted`, `crashes-in-a-row` and `lost-disks`, with 18,184 requests and 91 faults, and six directed runs | Only the rates in the two runs of packets above. Two stalls took up to 3.7 s. |

**Two leads were traced.**

- `follower-of-a-lost-commit` listed a cap that the home already knew to be stale, for the round trip in which it saved the stream's end. It had been put down to a follower that came late, but the record shows that follower waiting for 1.2 s. It depends on timing, and the run passed on 32 cores. The bug [was mended](breaking-the-ledger.md), and the run was kept at `6eaf7e95`.
- One start in `asked-again` had been squeezed in, by 0.6 points. Two streams had had their `ok` just after a relay on their path died, and their seats were worth 4 points. That fits the bug which `fdfa09a3` mended after that run. It was not replayed. The wait of 66 s in the same run spanned three spells of crashes on its route, and 18 s in which its home was dead.

**The judge's changes** are the accepted cost of an interrupted start, in `seated` and `service`. The one in `seated` is wider than it need be: it skips such a start altogether. `late-cap-with-no-number` now passes only because its request looks like nginx's, so no run shows the proved limit any more.

**A second opinion.** `tests/outside/second_opinion.py` shares no code with the judge. It kills and pauses five relays, and gives one or two of them an empty disk, a copied backup or an image, of any age. In eight runs on three commits up to `61a23c9f`, it saw 78,110 tries of requests, 393 kills and 132 lost disks, and no wrong answer.
It reports every kind of loss when all five disks are put back. A subtler plant, a home that never waits to read its replicas, got past it in 80 s with five lost disks, so a short run shows little.
The new run `receipts-after-every-disk-is-old` shows receipts restoring a start, a cap and a stop that no disk has.

## All the runs at `32d8d91`

Someone who wrote none of the code played all 170 runs once, with seed 201273, 48 at a time on 32 cores, which were 60% busy. No check was changed, and no run was repeated. The last change of code is `c8f6939`.
**The host stole 1.3% of the time, and 10% in the first half minute.** For the first four minutes the cores were about 90% busy, with a load of up to 177. The clients ran up to 0.6 s late, and 1.9 s in the floods, so lateness of under a second proves little.
The runs had 176,180 requests, 1,598 faults and 97 lost disks. **The check still fails:** 106 kept every promise, 55 were only late, none hung, and 9 had a wrong answer.

| runs | what was wrong | known issue |
| --- | --- | --- |
| `two-old-disks-and-the-right-one-off`, `-long-off`, `two-old-disks-after-a-rollback`, `start-again-after-two-old-disks` | A stop and a cap were undone, and a start was not listed, while the right disk was off. | Two old disks (`README.md` at `938e6bbb`) |
| `late-cap-with-no-number` | It undid a later cap. | A request with no number (`README.md` at `938e6bbb`) |
| `start-beside-a-loss-of-90-s`, `upper-layers-in-a-long-loss` | A squeezed start, preemptions when the loss ended, and groups at 125% and up to 160%. | A long loss of datagrams (`README.md` at `938e6bbb`) |
| `flood-of-marked-packets` | Other traffic got 4.7%, and not 5%. | A link that streams fill (`README.md` at `938e6bbb`) |
| `largest-ledger` | A relay took 214 MB. | The largest ledger (`README.md` at `938e6bbb`) |

All nine were wrong at `d161da7` too, and **no wrong answer is new.** The tenth of that pass, `any-fault`, is now only late. It drew other faults, so that says little about [its fix](bugs/a-raise-just-after-a-restart.md).
Of the other verdicts, `faults-that-overlap` is now kept, and `harsh-air`, `live-channel-in-a-village` and `member-who-floods` are now late.

`upgrade-from-the-last-release`, which begins with the real 1.0.0, `rolling-upgrade` and `rollbacks-at-an-ok` had no wrong answer in 25,945 requests. Their starts were up to 12, 31 and 11 s late, and their stalls came within 3 s.

Most lateness was again of starts around faults, and of streams whose restarted home waited for a neighbour. These cases were worse than at `d161da7`. One pass cannot tell whether the crowded cores, the draws or the last fixes are to blame.

| run | what was late | what the record tells |
| --- | --- | --- |
| `member-who-floods` | The stream to the flooding member stalled, and **had not resumed when the run ended, 119 s later.** | **New, and untraced.** That member ran 1.7 s late, and the home 0.9 s. The home's other stream was back in 2 s, and its memory stopped growing. |
| `slow-processors` | After a fade, a group stayed over 95% for 3.2 s, at up to 103%. | **New, and untraced.** The faded link's relay had 15% of a crowded core. The known issues have late stalls and starts there, but no late cut. |
| `flood-ahead-of-a-cut` | New streams stalled for up to 178 s, older ones for 33 s, and a start waited for 221 s. At `d161da7` none stalled, and starts waited for 54 s. | The slow relay ran up to 1.5 s late, so it is the known issue of starved relays (`README.md` at `938e6bbb`). |
| `busy-home-pauses` | Streams stalled for up to 32 s while the 3,500 were being started, before any fault. | Their followers gave up on a silent home, which is the same known issue. |
| `crashes-in-a-row` | A stall took 3.46 s after three crashes on seven hops. Every other run reported its stalls within 3 s. | It came while the host stole 10%, and the known issues allow starved relays 4.5 s. |
| `crashes-in-a-row`, `asked-again` | Starts waited for 81 and 79 s. | Relays crashed every few seconds meanwhile. The known issues give up to a minute for one death. Not traced further. |
| `live-channel-in-a-village` | A village's power cut was noticed after 5.11 s, and not 5. | That is within the noise of this pass. |

### Changes to tests since `cceacff`

The same reader compared each change to an existing test with what it replaced.

| change | verdict |
| --- | --- |
| Three expected failures became plain tests: the raise after a restart, two unheard rivals, and a transport stream that is half zeros. | Stricter. Their bodies are unchanged. |
| A chaos run in which a request waits for dead relays no longer passes. The fixed batch has a bound of 30 s. The 80 small streams are audited again. The unsaved starts beside dead replicas name their exception, and have a twin at 24 s. The seat at a break has a twin with nothing patched. | Stricter. |
| Saved runs 910502976, 28001870 and 45100081 are expected failures, since they have such waits. | Honest, but **they have no bound,** and their mark would now also hide a late start. They still fail on any other broken promise. |
| Saved run 62001377 is an expected failure, beside a test at 20 s from the last restart. | **Looser.** Its last start was answered 8.9 s after that restart at `0992d98`, and 19.0 s after it at `f0a884a`. The run itself is unchanged, and the twin is its only bound, since its breaches give no time. [The fix](bugs/news-of-a-restart-was-held-up.md) ends a wrong answer and its cost is recorded, but no right answer is known to need that wait. So this is an open bug that a fix caused. |
| The other changes | They only add tests, or a parameter whose default is the old value. |

Two things that an earlier reader found looser are not restored. The gate's test of an evening [caps its streams](bugs/the-pace-is-faster-than-the-radio.md) before it measures other traffic, and its old form, which failed, is no expected failure.
And 117 of the 120 seeds of the fixed chaos batch have other workloads than at `60a44b9`.

## All the runs at `d161da7`

Someone who wrote none of the code played all 170 runs once, with seed 99862, 48 at a time on 32 cores, which were 54% busy. No check was changed.
**The host stole 3.9% of the time,** and the clients ran up to 0.7 s late, so lateness of under a second proves little.
The runs had 164,139 requests, 1,654 faults and 95 lost disks. **The check still fails:** 108 kept every promise, 52 were only late, none hung, and 10 had a wrong answer.

| runs | what was wrong | known issue |
| --- | --- | --- |
| `two-old-disks-and-the-right-one-off`, `-long-off`, `two-old-disks-after-a-rollback`, `start-again-after-two-old-disks` | Confirmed changes were undone while the right disk was off. | Two old disks (`README.md` at `938e6bbb`) |
| `late-cap-with-no-number` | It undid a later cap. | A request with no number (`README.md` at `938e6bbb`) |
| `start-beside-a-loss-of-90-s`, `upper-layers-in-a-long-loss` | A squeezed start, preemptions when the loss ended, and groups at up to 160%. | A long loss of datagrams (`README.md` at `938e6bbb`) |
| `flood-of-marked-packets` | Other traffic got under 5%. | A link that streams fill (`README.md` at `938e6bbb`) |
| `largest-ledger` | A relay took 215 MB. | The largest ledger (`README.md` at `938e6bbb`) |
| `any-fault` | A relay in mid-path restarted at once. The next one raised a stream into the air of base layers whose senders had not yet heard, and a link was at 109%. | **New, and untraced in the code** |

The new one repeats on a chain of six relays, in 12 trials of 12, and in none of 3 without the restart. Three streams with only a base layer cross the chain, and one with upper layers shares the last link,
which is then at 104.5% for about 0.3 s. The same happens at `f82cd07`. `relay-in-mid-path-that-is-back-at-once`, whose far stream has an upper layer, is kept.

Most lateness was of starts around faults, by up to 41 s in the drawn runs, and of streams whose restarted home waited for a neighbour. In `flood-across-a-slow-relay`, streams stalled for over 30 s, and a start waited for 63 s.
Every stall was reported within 3 s. The preemptions of streams that fitted, at `40891cd`, were not seen.

Before that, 122 of the runs were played once at `9f8f206`, on seven cores: 84 kept, 35 late and 3 wrong. One was `upper-layers-in-a-long-loss`. In `households-at-an-origin` and `viewer-while-a-relay-that-shapes-is-down`,
an origin whose relay was dead gave a new viewer no answer in 40 s. `2cfb005` mended that, and both are kept at `d161da7`.

## The same runs at `40891cd`

All 162 runs were played on the last code, with seed 380947, 40 at a time on 24 cores, which were 63% busy. The host stole 0.71%. An author of the fixes started them, and the checks were not changed.
They had 153,294 requests, 1,642 faults and 99 lost disks. 107 kept every promise, 45 were only late, none hung, and **10 had a wrong answer:**

| runs | what was wrong |
| --- | --- |
| `two-old-disks-and-the-right-one-off`, `-long-off`, `two-old-disks-after-a-rollback`, `start-again-after-two-old-disks` | Confirmed changes were undone while the right disk was off. |
| `late-cap-with-no-number` | It undid a later cap. |
| `start-beside-a-loss-of-90-s`, `upper-layers-in-a-long-loss` | A squeezed start, and an overload. |
| `flood-of-marked-packets` | Other traffic got under 5%. |
| `unwritable`, `slow-processors` | Three streams were preempted although they fitted, at 82 to 94% by the checker's count. Their guards reported base loads of 133 to 350%. **That is not traced.** |

The upgrade from the real 1.0.0, the rolling upgrade and the rollbacks were late, and had no wrong answer.

## The twelfth round

This round too was by someone who wrote none of the code. **The check still fails.** The older runs were each played at least once, beside new ones in which faults overlap.
All were on ten cores that were 77 to 97% busy, and the host stole 0.1 to 1.1% of a batch's time. **That is too crowded to measure lateness of under a second or two.**

| commit | runs | requests | faults | kept | late | wrong |
| --- | --- | --- | --- | --- | --- | --- |
| `936e60f` | 89 directed | 10,407 | 564 | 60 | 21 | 8 |
| `936e60f` | 39 with faults that overlap | 52,625 | 2,653 | 27 | 8 | 4 |
| `2ff941e` | 19 drawn, and 10 with faults that overlap | 107,627 | 1,394 | 12 | 14 | 3 |
| `f015a65` | 38 of the programs, and 53 of the ledger | 27,852 | 846 | 67 | 17 | 7 |
| `db5470e` | 13 heavy or repeated | 42,296 | 136 | 5 | 6 | 2 |
| `db5470e` | `six-hundred-relays` | 250 | 8 | 1 | 0 | 0 |
| `b792538` | 26 of admission | 23,626 | 820 | 9 | 15 | 2 |

29 of those runs had other clients, which are not in the repository, and whose 422,498 requests are not in the table. They numbered their requests, sent late copies of them,
and used 551 names again after ten minutes. With one old or empty disk at a time, and with slow disks, none lost a change or got a wrong answer.

| runs | what clients saw | since then |
| --- | --- | --- |
| `relay-in-mid-path-that-is-back-at-once`, `unwritable-rerouted` | A relay restarted within a second, and the next one gave its streams' air away before their senders had heard. A group was at 150% for 0.5 to 0.7 s, in 6 trials of 6. It was not if the relay stayed dead for 4 s. | **New** |
| by hand | A copy of a disk from between `airfare setup --new` and the first boot lost a start, a cap and a stop. | New. Kept at `db5470e` |
| `follower-of-a-lost-commit` | A stream that was given up as `lost` was put back in doubt by its follower, for ten minutes. | Kept at `2ff941e` |
| four with two old disks, and `late-cap-with-no-number` | Confirmed changes were undone. | Open, and known before |
| `start-beside-a-loss-of-90-s`, `upper-layers-in-a-long-loss` | A start was squeezed in, and groups stayed at up to 160%. | Open, and known before |
| `flood-of-marked-packets`, `largest-ledger` | A flood stalled a bystander's stream. A relay took 214 MB. | Open, and known before |
| four with fades | Five streams were preempted although they fitted. The three that were traced had a pending start beside them. | Not seen in 14 such runs at `b792538` |
| one with faults that overlap | A start got its `ok` 2.04 s after a fade that came as both ends of the link died. | Not seen again |
| `unwritable-rerouted`, `eighty-streams-through-a-fade` | On full cores, a raise overloaded a group for 0.1 s during a fade, and base packets were lost. | Not seen again on less busy cores |
| `hung-disks` | Two starts were refused, and one stream preempted, although they fitted. | The check's own fault: a relay missed the end of a fade just as `strace` was killed. It now waits 0.5 s, and the same seed is kept |

Since `4550bf2`, a first follower that shows no version waits for a commit if its start said `unanswered`. The median wait for a first grant went from 0.02 s to 0.34 s, and the longest was 6.6 s, beside a dead replica.
That makes nearly every run with such followers late.

## The eleventh round

This round was by someone who wrote none of the code. **The check fails.** The judge [lost its remaining excuses](bugs/checker-excuses.md#a-second-pass), 36 runs were added, and 20 of the 22 unchecked promises got a verdict.
The players (D65) and the packages (D71) are still not checked from outside.

### The runs

All were on six cores. The host stole 0.3% or less.

| commit | runs | requests | faults | kept | late | hung | wrong | busy |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `14d27fa`, seed 22036 | the 120 older runs | 142,423 | 1,269 | 76 | 37 | 1 | 6 | 86% |
| the same records, with the stricter judge | | | | 70 | 36 | 1 | 13 | |
| `81d568e`, seed 612223 | 35 new runs | 18,067 | 144 | 17 | 5 | 0 | 13 | 49% |
| `76ad369`, seed 175315 | 9 that fixes had touched | 156 | 54 | 6 | 0 | 0 | 3 | 34% |
| `bd640e8`, seed 162490 | 3 more | 83 | 21 | 2 | 1 | 0 | 0 | 22% |
| `7864496`, seed 743327 | `six-hundred-relays` | 250 | 8 | 0 | 1 | 0 | 0 | 69% |

**The first pass was too crowded to measure lateness.** Trials of the new runs shared its cores, and its clients ran up to 2 s late. Six cores are also too few for 600 relays: the clients ran 0.5 s late, and the stalls were not traced.
**The 120 older runs have not been played as a whole since `14d27fa`.**

### What is wrong

| runs | what clients saw | since then |
| --- | --- | --- |
| four with two old disks | While the right disk was off, a stop and a cap were undone, and a start was unknown. | Open, and known before |
| `late-cap-with-no-number` | An old cap undid a newer one. | Open, and known before |
| `start-beside-a-loss-of-90-s`, `upper-layers-in-a-long-loss`, `lost-datagrams` | A start was squeezed in after 42 s, and groups stayed at up to 160%. | Open, and known before |
| six drawn runs | [Nine streams were preempted although they fitted](bugs/a-pending-start-evicts-in-a-fade.md). The old judge had excused each by a pending start. | **New, and open** |
| `neighbours-with-no-common-format` | [A channel stayed at 130%](bugs/a-skipped-release-goes-unnoticed.md). | **New, and open** |
| `flood-of-marked-packets` | [A household's flood stalled a bystander's stream](bugs/the-pace-is-faster-than-the-radio.md). | **New, and open** |
| `largest-ledger` | The relay took 215 MB. | Open, and known before |
| `sends-closed-at-once` | On crowded cores, 2,205 of 3,000 closed `send`s left their streams behind. | New. `0eaf1c5` is meant to fix it, and was not tried on crowded cores |
| `fade-just-before-a-crash`, `fade-in-a-long-loss`, `start-asked-again-unchanged`, `names-with-one-hash`, `layers-of-a-deaf-sender` | Starts were squeezed in or got an `ok` with no air, a cause was false, and a stalled stream's packets passed. | Kept at `76ad369` |
| `start-asked-again-after-a-crash`, `start-asked-again-much-later`, `library` | A start was listed, and then refused. | Not played again. `starts-whose-oks-are-lost` is now late, and not wrong |

New lateness: [thousands of waiting caps](bugs/many-waiting-caps.md), which went from 35 s to 10.1 s with its fix, [a slow stream's queue](bugs/a-slow-streams-long-queue.md), and [utility on links that wobble](bugs/a-margin-below-a-wobble.md).

### That the new runs can fail

- The judge of `14d27fa` passes nine of the ten new lies in `test_doctored_records.py`, and calls the tenth late where it is wrong.
- Eleven constants were changed in a copy of the code, such as the shaper's allowance for headers, the gate's lease and the most keys in a feed. Each of the eleven runs that aim at them then failed.
- `gate-that-dies` fails on `60a44b9`. `flood-of-junk`, `preempted-stream-that-is-cut-off` and both runs of long pauses **pass there too,** so they do not reach the bugs that suggested them.
- Nothing has shown that `launcher-and-audit` can fail. `eighty-streams-through-a-fade` failed only when the relays did not recognise its packets.

### Changes to the check after a failure

Nobody else has reviewed these.

| run | change |
| --- | --- |
| `household-at-a-gate` | It draws much just before it falls quiet. The gate averages over its 15 s, and the promise can be read that way. |
| `packets-held-to-a-grant` | A long queue is late, and not wrong. Its limit went from 0.106 s to 0.1 s. |
| `map-on-a-budget` | Its relays are started by hand, since the launcher's own map was being counted. It measures the tenth from 65 s after the last page, and not from 40 s. |
| `more-followers-than-a-relay-takes` | Each connection asks at once, since silent ones are rightly dropped. They follow 200 streams and not one. With one, the 4,196 had not all connected in 440 s, which was not traced. |
| the three runs with layered packets | They name their source, as `1c218b3` requires. Without that the packets had no grant, and two of the runs newly failed. |
| `follower-with-no-version` | It gives up after 660 s, and not 440, so that its later steps are judged. Its start is still late after 315 s. It has not been played since. |

## The tenth round

The promises of `60a44b9` were [listed and frozen](promise-list.md). The check [lost its excuses](bugs/checker-excuses.md), and grew from 51 runs to 115.
Each run now has a network namespace of its own, in which `nft` drops datagrams. `strace` makes disks hang or fill up, and relays that are started by hand have an `abandon_after_s` of 20 s.

### What the new runs catch on `60a44b9`

| runs | on `60a44b9` |
| --- | --- |
| `order`: stops of pending and parked starts, late attempts, 600 stops, starts that were never answered, caps in a row, a stream that nobody follows | All 8 fail. Stopped streams run, a cap is undone, streams are evicted, and caps have no answer in 420 s. |
| `disks`: old, empty and damaged disks with replicas late or away, a false version, dead and hung replicas, saved prices | 13 of 16 fail, nine of them by losing a confirmed start, cap or stop. A home's own hung or full disk, and abandonment, held. |
| `hard_air`: losses of 1 to 30 s, absent guards, faults in a row, a slide, a chain of ranks, a slow home, hard deals | 14 of 15 fail. Six let a start into a full group. |
| `library`, but for the drawn run with no proxy, which was not played | All 6 fail. |
| `access`: tokens, strangers, bad requests and files | 4 of 7 fail. The read-only token takes a relay to 516 MB, and a tiny base layer ends one. |
| `programs`: the origin and the map | `origin-that-is-killed` fails. `viewer-beside-a-greedy-address` and `households-at-an-origin` **pass, and so miss the bugs that they aim at.** The map's run was not played. |
| drawn | `second-client`, `late-neighbours` and `hung-disks` get wrong answers. `lost-datagrams` **passed there**, and found an overload on later code. |

### The runs

Each batch ran once, on 6 cores, often beside another. Where those were over 70% busy, a stall that is a tenth of a second late proves little. The last two columns are of the batch's own time.

| commit | seed | runs | requests | faults | kept | late | wrong | busy | stolen |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `16a42ff`, with the old excuses | 251919 | 6 | 40,387 | 225 | 5 | 1 | 0 | 71% | 0.44% |
| `b0a7517` | 705364 | 47 | 2,762 | 211 | 33 | 6 | 8 | 77% | 0.69% |
| `ebaf90f` | 849671 | 11 | 53,528 | 458 | 5 | 3 | 3 | 68% | 1.89% |
| `ebaf90f` | 35049 | 35 | 379 | 150 | 29 | 3 | 3 | 44% | 2.05% |
| `96c32c2` | 888049 | 12 | 6,103 | 58 | 7 | 4 | 1 | 23% | 0.28% |
| `c529740` | 591493 | 4 | 23,881 | 155 | 1 | 3 | 0 | 73% | 0.20% |
| `772ddf5` | 529369 | 60 | 3,195 | 284 | 46 | 11 | 3 | 50% | 0.59% |
| `1396a00` | 312761 | 7 | 39,032 | 351 | 0 | 6 | 1 | 60% | 0.29% |
| `ee63604`, light directed runs | 20270105 | 82 | 3,246 | 448 | 67 | 12 | 3 | 81% | 0.31% |
| `ee63604`, heavy directed runs | 20270105 | 12 | 6,621 | 29 | 9 | 3 | 0 | 72% | 0.42% |
| `ee63604`, drawn runs and an upgrade | 20270105 | 9 | 47,095 | 433 | 1 | 7 | 1 | 69% | 0.46% |
| `e762982`, losses and a slow home | 20270105 | 6 | 4,916 | 108 | 4 | 2 | 0 | 67% and 37% | 0.50% |

`any-fault-wobbling` and `rolling-upgrade` were not played in this round, and ten other drawn runs only before `ee63604`.

**On `ee63604`, no run lost a confirmed change, and none squeezed a start in.** Four had a wrong answer:

- `lost-datagrams`: a group was at 116% for a moment in a long loss. With the same seed on `e762982`, which has a fix, it was not.
- Two runs in which a start is listed as active, its home crashes, and its sender's retry is refused.
- `names-with-one-hash`: the refusal is right, but its cause names the wrong one of the two relays.

**Starts are now late in nearly every drawn run.** They are told `busy` for 11 to 25 s around a crash, a pause or a power cut, up to 174 times in one run. That began when starts were kept out of the air that an absent neighbour may need.
A home with one live neighbour out of three or more saves nothing, which makes five runs late. After a power cut, one home of 60 waited 35 s for a dark neighbour. A stream resumed 12 s after its home's upgrade from 1.0.0.
A slow home stalled most of its streams on busy cores, and at least one on quiet ones. One second cut of 35 took 2.09 s. The other late runs are known issues.

### Changes to the check after a failure

| change | why it is as strict |
| --- | --- |
| `follower-of-a-lost-commit` waits up to 315 s for `lost`. | It used to wait for the home's first start, which took that long and is now prompt. |
| A follower may give up when a suspicion runs out. | Only if heartbeats came to the end, and its path had really broken. That is how a stall is now reported in time. Two runs of `ee63604` were judged again for it. |
| `empty-disk-and-an-undiscovered-replica` has two hidden neighbours, and not one. | A home with one would no longer save the changes. It still fails on `60a44b9`, and `replicas-that-die-in-a-row` reports that wait. |
| A run that waits in vain is late, and not wrong. | It still fails. |

### A second reading

Someone who had written neither the code nor the check read every change to the check since `60a44b9`. The words of all 104 promises are unchanged.

| change | verdict |
| --- | --- |
| A follower may give up when a suspicion runs out. | The third rule allows that, but it was **too loose, and is tightened.** Any pause on the path counted as a break, however short. And nothing then checked the home's own word, so `stall_reports` now holds answers and listings to the 3 s. |
| `follower-of-a-lost-commit` waits up to 315 s. | As strict: it used to have 6 s more. The run is late for as long as `lost` takes. |
| Two hidden neighbours, and not one. | **A changed workload, and restored.** Both runs are now played, and the first is late. |
| A run that waits in vain is late. | **Too loose, and restored.** Its later steps are not judged, so it is `HUNG`, and the check exits with 1. |
| Caps may overlap. | Right, but **too loose, and tightened.** A cap that had been given up could undo any later one. |
| `lost` is accepted. | **Too loose, and tightened.** Disks that were lost one by one, or before the start, counted as all lost. |
| `abandoned` is accepted. | **Too loose, and tightened.** Any earlier absence counted, even if the stream had run again since. |
| `cancelled` is accepted. | As strict: a stop must have been sent. |
| A name that a follower invented may be listed as stopped. | **Too loose,** and no longer needed. It is wrong again. |
| All else | As strict or stricter. But `attempt-that-was-given-up` recorded a pause of 8 s for one that had ended long before, and `two-of-five-neighbours-dead` allowed 16 s where 15 are promised. Both are mended. |

The records of 98 earlier runs were judged again, and no verdict changed but for that pause. Each breach is now printed with its promises and its size, and the runs that were not kept are listed again at the end.

| new or sharper run | on `60a44b9` | now |
| --- | --- | --- |
| `viewer-beside-a-greedy-address` keeps its connections open, and times a bystander. | The bystander waits 15 s, and the viewer gets no answer. | kept. In a trial on full processors, the bystander once waited 1.06 s. |
| `viewer-while-a-relay-that-shapes-is-down`. A proxy says that the relay shapes. | 400 kB with no stream | kept |
| `household-that-comes-back-to-no-path` | A 200 whose body never comes | kept |
| `first-stream-after-many-channels`. An emulated link cannot change channel, so hearing does. | No answer in 30 s | kept |
| `start-on-a-route-that-flaps` | 2 starts of 24 are late, by up to 0.7 s. | **11, and with another seed 7, are late by up to 17.6 s.** That is a known issue, and it has grown. |

`household-that-comes-back-to-no-path` at first failed on the new code too, and was changed. It broke the path before the household's stream had stopped, and the origin rightly holds the requests of a stalled stream.
That shows a limit of D59: the 15 s after the last fetch do not run during an outage.

| commit | seed | runs | requests | faults | kept | late | hung | wrong | busy | stolen |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `a0fbaba`, with `rolling-upgrade` and `any-fault-wobbling` | 481516 | 4 | 13,337 | 134 | 2 | 2 | 0 | 0 | 57% | 0.69% |
| `ff1a2b9`, drawn runs and an upgrade | 234208 | 3 | 18,614 | 95 | 0 | 3 | 0 | 0 | 68% | 0.52% |
| `ff1a2b9`, directed runs | 234208 | 12 | 82 | 103 | 9 | 2 | 0 | 1 | 71% | 0.51% |
| `0571002`, directed runs | 162342 | 8 | 765 | 38 | 2 | 5 | 1 | 0 | 45% | 0.40% |
| `0571002`, drawn runs and a power cut | 904417 | 3 | 8,842 | 80 | 1 | 1 | 0 | 1 | 57% | 0.36% |
| `0571002`, a slow home | 904417 | 1 | 800 | 1 | 0 | 1 | 0 | 0 | 26% | 0.56% |

No confirmed change was lost, and no start was squeezed in.

- **Wrong:** [a cause that names the wrong relay](bugs/a-cause-names-the-wrong-relay.md), and loads of up to 159% from 23 s into a loss of datagrams. Both are known issues.
- **Hung:** in `follower-with-no-version`, a start without `waited_s` had no answer in 7 minutes, where 315 s are promised. It was answered in time on `ee63604`. The same known issue now makes `backup-and-a-replica-away` late.
- **Late:** starts, in every drawn run. In the upgrade from 1.0.0, [streams resumed late](bugs/an-upgraded-home-forgets-its-followers.md), and two stalls came 0.07 s after `stall_bound`, well within 3 s. We did not trace those two.
  The slow home answered 43 starts up to 0.7 s late, and stalled no stream.
- The three runs of the second batch also stalled streams, all at the one moment at which other work starved them of processor time.
- `one-fall-after-another` and `a-rooftop-stays-dark` were kept. The cut of 2.09 s had come while the clients ran 0.2 s late, and we could not repeat it in the simulator.

### The whole check, after the fixes

`make outside SEED=20270105 ARGS="--jobs 48"`, once, on `6895cf0`, by someone who had written neither the code nor the check. No check was changed, and no run was repeated. **It failed.**

| runs | requests | faults | lost disks | kept | late | hung | wrong | time | busy | stolen |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 120 | 139,839 | 1,357 | 80 | 76 | 40 | 1 | 3 | 8 min 42 s | 55% of 30 cores | 0.55% |

**No confirmed change was lost, no start was squeezed in, and no run overloaded a group.** The known issues have cases of all three, which these runs do not reach.
The first five minutes were crowded, with a load average of about 60, and the clients ran up to 0.33 s late.
One change to the ledger came afterwards, and **this check has not seen it:** `934e724` makes a home wait for every unread copy again.

| verdict | runs | what clients saw | known issue |
| --- | --- | --- | --- |
| wrong | `start-asked-again-after-a-crash`, `start-asked-again-much-later` | A start was listed, and its retry after a crash was refused. | a start whose `ok` is lost |
| wrong | `names-with-one-hash` | A refusal named a link that does not exist. | two names with one hash |
| hung | `follower-with-no-version` | A start had no answer in 440 s, so the later steps were not judged. | a start without `waited_s` |
| late | 21 runs, nearly all drawn | Starts were answered up to 33 s late. | starts around faults, behind a lost start, and on a route that flaps |
| late | `old-disk-and-replicas-away`, `empty-disk-and-replicas-away`, `backup-and-a-replica-away`, `disk-lost-twice`, `disk-from-before-an-abandonment` | A home's first start took 45 to 58 s, where 35 s are promised. | too few live neighbours, or no `waited_s` |
| late | `replicas-that-die-in-a-row`, `empty-disk-and-an-undiscovered-replica`, `a-rooftop-stays-dark` | Caps waited 30 to 60 s, for as long as neighbours were away. | too few live neighbours |
| late | `follower-of-a-lost-commit` | A stream was stalled for 5 minutes before `lost`. | every disk comes back old |
| late | `stream-that-nobody-follows`, `start-asked-again-unchanged`, and of the 21, `upgrade-from-the-last-release` | Streams resumed after up to 15 s, where the known issues say 13 s. | streams with no rank, and `ok` without room |
| late | `chain-of-preempted-streams`, `fade-on-the-eighth-hop` | A stream resumed 0.9 s late, and a cut came 0.23 s late. | a chain, and a pause with the news |
| late | `flood-ahead-of-a-cut`, `flood-across-a-slow-relay`, `crowd-at-a-slow-home`, `slow-processors` | Streams stalled for up to 51 s, and starts were up to 76 s late. **Both floods were kept on `ee63604`,** and the slow home was far better on `0571002`. | a starved relay; the sizes are new |
| late | `busy-home-pauses` | 3,500 streams took up to 15 s to resume, and 103 followers gave up on the running home. **It was kept on `ee63604`.** | new |
| late | `crash-after-a-stutter` | A follower gave up in the third pause of 0.9 s. **It was kept on `ee63604`.** | new |
| late | of the 21, `any-fault-wobbling`, `crashes-in-a-row` and `long-waits` | Six stalls came up to 0.15 s after `stall_bound`, and within 3 s. | new |

Runs were matched to known issues by what clients saw, and were not traced. We do not know whether the last four rows come from the crowded processors or from changes to the code.

## The ninth round

A reviewer who had written none of the code compared the project's goals and documents with the table above, added cases for what was found after `a5013a5`, and read every change to a fault test since then.
The main gaps are still changes of hearing, backlogs, and the library's own handling of older grants.

### What the runs found

| commit | seed | runs | requests | faults | lost disks | breaches |
| --- | --- | --- | --- | --- | --- | --- |
| `f16d866` | 311872 | all 51 | 89,506 | 672 | 47 | none |
| `62d1653` | 145143 | 21 | 48,923 | 314 | 31 | **one late stall** |

Each batch ran once, on 12 cores of its own. The second followed two late fixes, and has six drawn runs and the cases about lost disks, stalls and busy homes.
Nothing acknowledged was lost, no version went back, no group was overloaded, and no start was squeezed in.

**One stall came after 3.10 s, in `home-paused-twice-after-a-crash`. That is the system's fault, and it is not mended.** The next hop died, and the home was paused twice for 0.98 s. The stall came exactly one pause and one timeout after the
home first woke. So the dead relay's last datagram must have waited through the first pause, and counted as a fresh sign of life, [which renews the allowance for pauses](what-chaos-found.md#a-stall-was-reported-late).
We had thought that this needs three pauses. It is within the 4.3 s that promises.md gives for pauses in a row, but the case keeps the promised 3 s. It failed in 1 of its 12 trials on the new code.

### New cases

| case | on `a5013a5` |
| --- | --- |
| `empty-disk-and-then-an-old-one` | fails: an acknowledged start is lost |
| `three-disks-lost-in-turn` | fails: the streams stay stalled |
| `start-in-a-stopped-streams-place` | fails: a bystander is preempted, three times in three |
| `start-as-a-partition-heals` | fails: a group stays at 125% for over 2 s |
| `link-with-almost-no-capacity` | fails: the stream is stalled, and not preempted |
| `seat-on-a-route-that-was-left` | fails: a start takes 5.6 s, where the case allows 4 s |
| `wobble-that-stops` | fails: utility falls to nothing for a gain of 3% |
| `sender-late-after-a-restart` | passes. It fails on `8e667c9`, which had that bug: a start is squeezed in |
| `home-paused-twice-after-a-crash` | **passes, in one run.** Its slowest stall takes 2.93 s |
| `flood-ahead-of-a-cut` | **passes, in one run** |
| `long-waits`, a drawn run | not run: that commit has no `waited_s` |

`seat-on-a-route-that-was-left` at first failed on the new code too. Its detour was on another channel, where no relay can see that the stream has moved. We mended its mesh and kept its limit.
Three findings have no case: conflicts that change hands, a home that restarts just as an idle replica forgets it, and a home that waits for an idle replica that has died. Tests in the simulator cover them.

### Changes to fault tests

| change | verdict |
| --- | --- |
| The late retry of an unanswered start (`b87be80`) | **Restored,** and stricter. Retries after 0.6, 1 and 2 s must all be refused, and now those after 10 and 60 s too. |
| The list of excused chaos runs, with 72102979 | **Restored.** The list is gone, and no saved trial was edited. Its three runs pass with and without `waited_s`. |
| `stall_bound` (`8e667c9`) | **Restored** to exactly its first form. |
| A stalled listing may be disowned after an earlier crash (`13823bc`). | Justified, but **too loose, and tightened.** A crash from before the start was sent also counted. |
| A late listing is dated from when its home could answer (`3573b3c`). | Justified, but **too loose, and tightened.** An excuse for the beginning of a wait covered all of it, however long. Its last 10 s are now judged too. The saved trials pass, and so do 694 fresh runs that have such excuses. |
| The audit sees a preemption that lasts no time (`4b73dea`). | As strict. The sender was told, and a stream that stays thinned to 0 is still caught. |
| The longest stream is followed after its home's restart (`0213d50`). | Its assertion is unchanged, but it follows a narrower promise: a stream that nobody follows no longer preempts. Such a stream may not be sent anyway. |
| The simulator's senders give `waited_s`. | It is what the library does. Without it, saved trial 911305654 takes 21.9 s. |
| Reads and echoes (`6e4e066`), and slow relays (`f60e886`) | As strict or stricter. An expected failure now passes, tests went only with their code, and the 14 new or rewritten planted bugs are all caught. |
| The shared harness (`05e0204`), the renamings, and all other changes | As strict. No limit, workload or seed of a fault test changed. |
| Three new strict expected failures: two dips when a wobble stops, and a late start beside dead relays that flicker | Their limits are the promises' own, but **they are failing tests.** The last is a regression: 10.9 s, where `a5013a5` took 6.5 s. |

### Changes to the promises

| change in [promises.md](../docs/promises.md) | verdict |
| --- | --- |
| Starts may wait 15 s beside dead relays that are heard in brief contacts. | **A promise narrowed for a regression.** 7 of 8 aimed runs broke `answer`, and none had before. [It is mostly mended](conflicts-that-change-hands.md#a-mute-neighbour-departs-early), and the row is gone. |
| A total loss of datagrams for 0.87 s can count as silence. | **A margin that the mend above gave up.** With every datagram between two links lost for 3 s, 40 of 300 aimed runs squeeze a start in, and none did just before it. That is far beyond the promised 5% of loss. |
| An answer within 10 s needs `waited_s` after an outage. | A cost in time under a fault, but **a narrower promise** for senders that omit it. |
| A stream that nobody follows waits for its own seats. | A cost in time under a fault. |
| A slow relay reports a break up to 1.05 s later, and not 0.5 s. | A wider cost in time under a fault. No check allows for it. |
| No bound is proved for dozens of competing starts. | No fault is needed, so it is a gap and not a cost. The checks still allow only 10 s. |
| When a wobble stops, utility may dip to nothing, and not to 83%. | **Widened after a failure,** and no fault is needed. The check is unchanged, and it is listed as not mended. |

[That no design can pass those two runs](deals-that-survive-a-wobble.md#a-wobble-that-stops) was half right. In 913205990 the better layers fit only after the last wobble, so a cut must come before a raise.
In 910604872 they fitted all along, and only our margin kept them out.

## The eighth round

A second reviewer, who had written none of the code and none of the checks, repeated the whole check once on `766372e`, after the last change to the protocol.
The table above covers each of the project's goals and each promise in [promises.md](../docs/promises.md), or says that it is not checked here. The main gaps are changes of hearing, backlogs, and the library's
own handling of older grants, which are left to chaos and the other tests.

### What the run found

It ran on five machines of 8 cores, with the fresh seeds 235493, 87202, 362721, 161072 and 174221: 39 runs, 79,472 requests, 626 faults and 39 lost disks.
Nothing acknowledged was lost, no version went back, no group was overloaded, no start was squeezed in, and every steady state was within 5%.
**Two of the 39 runs failed, both beside a relay that was short of processor time. Both are the system's fault, and neither is mended.** Their checks are unchanged. [What was done about them later](slow-down-do-not-collapse.md#beside-a-throttled-relay) is in another entry.

1. **Five streams were stalled for 0.97 s on a path that was whole** (`flood-across-a-slow-relay`, seed 161072). It happened 1.3 s after 600 starts began to cross a relay with a tenth of a core. The cause named the healthy hop
   beyond that relay. Probably the slow relay passed on a suspicion of that hop, and was late with the news that cleared it. We did not confirm that.
2. **Five of 1,993 starts were answered after 10.2 to 12.1 s** (`slow-processors`, seed 174221). Each waited while a relay had 15% of a core, and was told to ask again.

To learn how often these happen and whether they are new, both cases were then run more times, on that commit and on the last one of the seventh round. The counts include the two runs above.

| failure | `766372e` | `838f96a` |
| --- | --- | --- |
| A false stall in `flood-across-a-slow-relay` | 3 of 17 runs | 2 of 16 |
| A cut up to 0.15 s later than the promised 2 s, in the same case | 0 of 17 | 1 of 16 |
| A start that waits over 10 s in `slow-processors` | 3 of 5 | 0 of 4 |

So the false stall is old, and the late starts may be new. Nothing was changed in order to mend the late cut, so it may still happen.

One of those runs (`slow-processors`, seed 100) also showed a mistake in the check. Two routes had exactly the same cost. The relays rightly took the neighbour with the smaller name, and the check took the other, so it
blamed their paths and causes. It now breaks ties as [the manual](../docs/lab.md#scenarios) says, and finds only the late start in that record.

### Two chaos runs that lost too many disks

Seeds 606701047 and 606502142 failed: the first lost an acknowledged start, and the second answered a start after 350 s. In each, a relay lost its disk while a link within two hops was down, and a home waited for the relay beyond that link.
The home was still waiting when a second disk was lost in the next act. Chaos may lose a second disk only once everything within two hops of the first has worked for 15 s, but it took the rest between two acts for that time
without looking at the links. It now measures that time, and `tests/lab/chaos/test_blows.py` tests each limit from both sides. Of seeds 1 to 300, this changes one.

The first run also shows a weakness. The home could reach a full copy of its ledger for 30 s, but had saved none of it, since its recovery had not ended. So the second loss took the only copy. It now [saves a spare](late-rather-than-wrong.md#a-copy-within-reach-of-a-home-that-waits).

### Changes to fault tests

These are the first reviewer's own changes, `a8e67b7`, and every change to a test or a checker after `c5d52ec`, apart from the renaming.

| change | verdict |
| --- | --- |
| `durability` lets a sender disown a start by saying `unanswered` after a crash. | **Too loose, and tightened.** A request that was sent before the crash also counted. |
| The audit ends a steady state when a home catches up while one of its streams is stalled. | **Too loose, and tightened.** The stream must now come back within 10 s. |
| A start that is asked again 1 s or 2 s after a restart no longer has to be refused. | **Looser, and since restored.** The promise was narrowed after the case had failed. Both trials must be refused again, and [the system is mended](late-rather-than-wrong.md#a-start-that-was-saved-just-before-a-crash). |
| `stall_bound` adds one turn of a slow relay. | **Looser,** by at most 0.256 s. The first bound has since been restored, and [turns no longer lengthen the timeout](slow-down-do-not-collapse.md#beside-a-throttled-relay). |
| `answers` allows a start 20 s behind one that lost its path. | Looser, but on the promise's own terms, and tested from both sides. |
| Three more saved chaos runs were listed as expected to answer late. One of them, 72102979, had passed before. | **Looser, and partly tightened.** The list excused any delay. It now excuses only the measured 0.5, 4.1 and 5.0 s, in three runs. Three others pass, and have left it. |
| The test of relays that take 4 ms an event looks for a shortage in 5 of 20 seconds, and not at one instant. | As strict. It finds one in 6, and the workload and the later assertions are unchanged. |
| A test that many small streams need no deal has eighty, and not forty. | It follows a change of design, and is not a fault test. |
| The first reviewer's new cases, the narrower excuses for a thinning to 0 and for downloads with no grant, and all other changes | As strict or stricter. One new test is an expected failure: a rival can drop out of view when a conflict changes hands. |

## The seventh round

A reviewer who wrote none of the code listed the promises again, added a case for each wrong answer and long wait that an earlier review had found in `6a1825c`, and ran the new cases against that commit too.

### New cases

| case | what it asks | on `6a1825c` |
| --- | --- | --- |
| `empty-disk-after-a-stop` | A stop that only a dead witness has is not undone by an empty home, a stale witness and a sender that was away. | fails: it runs again at 8 Mbps |
| `start-after-trust-disk` | A start after `--trust-disk` survives a restart just as the forgotten witnesses return. | fails: it is lost |
| `start-behind-a-lost-start` | A start that fits is not refused for the seat of one that lost its path. | fails: refused as `busy` at a load of 62% |
| `follower-of-a-lost-commit` | After every disk comes back old, the sender is told `lost`, and a new start is admitted within 315 s. | fails: no answer in 440 s |
| `follower-with-no-version` | With two witnesses dead, such a follower keeps its stream, and a new start is admitted within 315 s. | fails: no answer in 440 s |
| `one-fall-after-another` | After two falls 0.3 to 1.6 s apart, on 1 to 5 hops, the sender is told a rate that fits within 1.85 s of the first. | fails 8 times in 35, with up to 2.95 s |
| `crash-after-a-stutter` | After 8 or 25 pauses in a row, a crash is reported as soon as ever. | fails `stall_bound`, with 2.6 to 2.8 s |
| `stream-at-the-edge-of-fitting` | A wobble of 1.5% across the limit preempts a stream at most twice in two minutes. | fails: 30 times |
| `hostile-viewers` | 1,500 drawn paths reach only media in the server's folder. A bystander is served within 1 s beside a long playlist and one of spaces, and a playlist that drips holds up no later viewer. | fails: `notes.txt` is fetched |
| `flood-across-a-slow-relay` | 600 starts cross a relay that has a tenth of a core. None is refused, no stream stalls, and a fade is cut in time. | fails: streams stall, and starts are refused |
| `base-layer-behind-a-budget` | A preempted stream comes back within 10 s, although rivals at another relay have taken its air. | **passes, so it does not show that bug** |
| `start-asked-again-after-a-crash` | A start that was never answered, and is asked again after the restart, does not evict a stream that got its air meanwhile. | not run: that commit has no `unanswered` |

The base layer that waited behind a budget is a narrow race. On the old code, its own saved scenario shows it with one of eight seeds for the network, and 2,400 small drawn scenarios with a fade
or a pause never did. Only the replay of chaos run 42201091 guards that fix.

### What the runs found

Each batch ran once, with fresh seeds, on five machines of 8 cores. **Nothing acknowledged was lost, no version went back, no group was overloaded, and every calm was within 5%.**

| commit | runs | requests | faults | breaches |
| --- | --- | --- | --- | --- |
| `d7130a6` | 39 | 75,400 | 601 | finding 1, and four runs that the check itself spoiled (finding 5) |
| `b2a3089` | 39 | 83,600 | 642 | findings 2 and 3 |
| `838f96a` | 31 | 67,000 | 453 | none |

In the last batch one machine was lost. Its six directed cases had ended without a breach, and its two drawn runs were never judged.

1. **A busy home took over 10 s to resume after a pause. The system's fault, and mended in `2f77474`.** `busy-home-pauses` failed three times in three, and once no stream was back after 15 s. It also failed once in two
   on `6a1825c`, and it passed in the later batches, before the mend. In the simulator the wait was 19 s at one speed of processor and 7 s at a slower one, so it was no shortage of time. The home was sending its whole table
   of 330 datagrams every second, and each repetition could mend only one loss. After the mend it passed on four machines, with all streams back in 6 to 10 s. So it still has little slack on a slow processor.
2. **A start that was never answered evicted another stream. The system's fault.** api.md said that an `unanswered` start is judged afresh after a crash. That held only if the retry came while the home
   was catching up. A retry 2 s after the restart found the stream running again, at its rank. At first the home was made to wait 0.75 s for senders, and the promise and the case were narrowed to match, which the rule for fault tests forbids.
   Both are restored, and [the time of the retry no longer matters](late-rather-than-wrong.md#a-start-that-was-saved-just-before-a-crash).
3. **One stall took 1.46 s, where `stall_bound` reckoned 1.35 s. The check's mistake.** Both relays were short of processor time, and reported turns of 0.256 s. promises.md allows 0.5 s more there. The check now adds the
   reported turn. The promised 3 s have no such allowance.
4. **A settled calm fell to 92.7% for 0.7 s,** in one of 2,500 chaos runs that tried the stricter audit. A late deal was the cause, and `0f5296a` makes such a deal need a clear gain.
5. **Mistakes in the new cases.** One read `/healthz` as JSON. One ended its dripping playlist too soon. One took a retry for a new request, and blamed a home for forgetting a start that its sender had disowned; `durability` now
   allows that, though only after a crash and before any `ok`. And the ports were drawn from a range that some kernels use for outgoing connections, so one mesh could not start.

### Changes to fault tests

Each change since `6a1825c` was compared with what it replaced, up to `c5d52ec`.

| change | verdict |
| --- | --- |
| The fade behind a pause | **Restored** to its first limit of 2.01 s. One of its four cases meets it. Three are strict expected failures, and promises.md lists them. |
| A full disk at one of two witnesses | **Restored** to 10 s, audited, as a strict expected failure. Its twin of 15 s is now audited too, for all but the promises about time. |
| Chaos loses the disk of a relay that nobody knows | **Restored.** The run is made longer, so that the answer is held to 315 s. |
| `make players` | **Restored,** and stricter: a phase is excused only if the player fails that phase from nginx when it meets no other trouble. The twenty viewers stay while their village dies. |
| The eight chaos runs that had failed | All are saved, and replay without a breach. Three later ones are not mended, and are expected to fail: their answers came after 10.3, 11.2 and 21.5 s. Chaos still reports such runs. |
| The planted bugs | All that the earlier review had planted are in the catalogue. One is listed as changing nothing, and one went with its line. |
| The audit, chaos and this check allow a start 20 s behind one that lost its path. The first two allow 315 s to a relay that nobody remembers. | As strict as the promises, which now name both cases. Each bound is tested from both sides. |
| The audit excused a thinning to 0 if its path broke anywhere within 3 s. | **Too loose, and tightened.** Only a break between that relay and the home can lose the news. |
| The audit ended a calm at any listing. | **Too loose, and tightened.** It ends only if a start or a stalled stream was waiting for that home. Our first rule forgot the stalled streams, and blamed chaos run 77002361, in which three came back 25 s into a calm. |
| `make packets` passed a run in which no download had any grant. | **Too loose, and tightened.** It fails again. |
| A whole-mesh test of a rise whose news overtakes a fall was replaced by unit tests. | **Restored,** and it passes. |
| `squeezed` counts a stream that is admitted and stalled in one instant on its granted path. A crash no longer ends hearing in the audit. | Justified. Both follow the definitions, and the second finds more conflicts. |
| The ledger's tests, its model and `two-of-five-neighbours-dead` no longer expect senders to vouch for an empty disk. | As strict. The faults are the same, and they now demand the wait and then the right answer. |
| An overload that would queue is thinned within 0.2 s, where it was cut within 0.2 to 0.4 s. A test of the planner assumes 5% of fading, and not 3%. | Changes of design. The sender is told later than before, but still within the 2 s, which other tests hold it to. |
| `make packets` scores frozen time as VMAF 0, and allows freezes on an evening that is marked `overcrowded`. The new trial of bad neighbours had its link widened and its rests changed. | These touch only limits that are new in this round, but were changed after their first runs. The old VMAF is still shown. |
| A test of a retry just after a refusal asks 0.6 s earlier. | As strict. A refusal now takes 0.6 s longer, so that keeps the test's premise. |
| The gate's test no longer demands that a download stays within 10% of its grant. | Justified, since downloads now borrow. It demands 90% of the grant, and an equal share within 10%. |

## The sixth round

The promises had changed: `preempted` is a state that a stream comes back from, seats count against starts, and the 5% is strict. The protocol had been rewritten for them.

### Directed cases

Each of these once broke a promise. All the other checks are applied to their records too. To see that they bite, we ran them against `557a160`, which had the
bugs, with a connection for each follower and relays' names as destinations.

| case | what it asks | on `557a160` |
| --- | --- | --- |
| `six-relay-chain` | In 12 fades, the large stream is preempted and the small one runs. | fails |
| `brief-dips` | Three streams run again 5 s after each of 12 dips of 0.12 s. | fails |
| `starts-while-a-home-restarts` | 150 starts of a higher priority are refused, and evict nobody. | fails |
| `wobbling-link` | Two large layers reach the optimum, at a wobble of 0.5%. | fails |
| `stalled-streams-do-not-bid` | A newcomer gets its top layer beside 14 stalled streams. | fails |
| `deals-between-homes` | Two homes find an optimum that prices cannot, for streams to addresses. | not run: its emulator has no addresses |
| `lopsided-links` | Streams in both directions overload nothing, and reach the optimum. | fails, but its emulator has no lopsided links |
| `old-disk-and-empty-witnesses` | A stop, a cap and a start survive on the one witness that boots 6 s late. | fails |
| `empty-home-meets-a-stranger` | They survive 20 s in which the home finds only a neighbour that it never met. | fails |
| `two-of-five-neighbours-dead` | A cap is saved within 16 s, and survives the loss of the home's disk. | fails: no answer in 440 s |
| `a-rooftop-stays-dark` | After each of three power cuts of 60 relays, every home with a live neighbour takes a cap within 30 s. | fails |
| `crowd-at-a-gateway` | 400 starts in 10 s stall no sender. | passes, so it does not show that bug |
| `busy-home-pauses` | 3,500 streams run again 10 s after a pause of 1.5 s. | not run; it failed on the new code (1) |
| `hostile-requests` | `Expect:` and 240 MB of headers cost under 30 MB. A port of 65,536 is refused. | fails: 467 MB |
| `half-a-second-a-hop` | Starts over 7 and 8 hops are admitted. Each takes over 9 s, and a retry. | fails on 8 hops |
| `fade-on-the-eighth-hop` | The sender slows within 2 s, or within 2.46 s if a relay pauses for 1 s with the news. | not run |

Three cases at first passed on the old code, and were mended. Python closed the stranger's connections as soon as their variable was reused. Seven slow hops were just within the
old code's patience. And a relay of `airfare up` knows of its links that are down, so the empty home was never fooled; it is now run by hand, with a configuration that names only the stranger.

### What the runs found

The machine was shared, with a load of 50 to 75 on 32 cores, so these runs say less about time than a quiet one does. There were two batches, of 23 and 24 runs: 118,000 requests,
715 faults and 60 lost disks. **No answer was wrong:** nothing acknowledged was lost, no version went back, no group was overloaded, no start was squeezed in, and every calm was within 5%.

1. **A busy home never recovered. The system's fault, and mended.** With 3,500 streams one step took 1 s, so that every follower gave up with no fault at all. After the pause,
   steps of 1.1 to 1.4 s looked like more pauses, and no stream was back in 18 s. The simulator's test, which has a tenth of the streams on a slower processor, had passed.
   Since the mend it has passed once and failed once, when steps took up to 1.9 s on the crowded machine. It has little slack.
2. **A home went on doubting a stream that it had stalled. The system's fault, and mended.** Its signs of life stayed dated by the doubt, so senders that keep the third rule
   gave up on a running home: 24 times in 8 runs.
3. **18 stalls came up to 0.35 s later than `stall_bound` allows,** though within 3 s. Clients and relays ran late meanwhile, but the grace for a neighbour also grows with measured loss now, and
   we do not know which it was. Four followers gave up on a silent home; for three, its log shows that it ran late. One start, just after its home had restarted, was `unavailable` after 9.2 s and had its answer after 10.4 s. These checks are unchanged.
4. **Four mistakes of the check's own.** A sender that ignored two `ok`s was counted as stalled before it had begun to follow; `service` now counts from then. And a follower that had had only the answer to its
   start showed no version, which rightly kept an empty home waiting. A power cut was taken to last until its last relay restarted, for paths that were whole seconds before.
   And a stream was preempted for 1 s in a fade, although it fitted at 91% beside the admitted streams, while a start above it waited for failing disks and was then refused. The terms of `preemption` count
   pending starts, so the check now counts those that have no answer at that moment. That is looser than it was.

One rule was changed before any run: two links no longer conflict through a link that is down, as the documents always said.

### On a quiet machine, after the last fix

`make outside SEED=41`, once, on `c55855e`: 24 runs, 58,648 requests, 360 faults and 31 lost disks. All 16 directed cases passed, the busy home among them, and no stall was past `stall_bound`. **Two of the eight random runs failed.**

- **One calm fell to 91.7% of the optimum for 1.5 s. The system's fault, and not mended.** A link wobbled by 1.5%, with a period of 7 s, and a group's base load crossed both 94.6% and 95% each time. So one stream was preempted and
  came back, over and over, and no group on its path was ever calm. In one of them a raise at the top of a wobble was followed by the cut of a larger layer. A stream must be back within 10 s of fitting at 94.5%, so the margin cannot be wider.
  To judge its return by the lowest capacity of the last 6 s would stop quick wobbles, but not slow ones. We have not built that. The check is unchanged.
- **Two preemptions were blamed wrongly.** In each, a better start had been refused about 0.1 s before the news of the preemption arrived, and so was pending when the guard decided. The check now counts starts that were pending in the last 3 s,
  where the promise allows 6 s. Someone else confirmed that. They also found it more lenient than the promise in counting rivals on their routes of up to 13 s before, and once for each route.

### Changes to fault tests

These were compared with what they replaced, by someone who had not made them.

| change | verdict |
| --- | --- |
| `64dc91b`, `ba78b86`, `7354d09`, `1e02bab`, `2aa33de` | As strict. They restore a test's premise under the new ledger, start new relays with `--trust-disk`, or plant the same bug in new code. |
| `aaf4cf6`: a home with two witnesses, of which one has a full disk, restarts. | **Looser.** It was held to the usual 10 s, and now has over 12 s. That is the price of a write to both witnesses, which safety needs, and [ledger.md](../docs/ledger.md) states it. It now covers three kinds of disk. |
| `ca95dab` | Justified: each edit follows from a preemption that is neither final nor saved. Two tests of a deleted function went with it, and their behaviour is tested through whole meshes. |
| `9cf7685`, `0afee8b`: a fade on the eighth hop, behind a pause. | **Looser,** from 2 s to as much as 2.41 s, the last 0.04 s of it in a second edit. It is within the terms of `overload`, since a paused relay carries nothing, and it now asserts the thinning. No news of the fade can come sooner. But a sender that fell to its base layer at every doubt could make 2 s, so this is [a choice](preemption-is-a-state.md#a-fade-behind-a-pause), and not an impossibility. |
| `78e3eeb`, `5bb3e32`: chaos never loses the disk of a relay that had no link at the start. | **Too loose, and tightened.** It spared the relay even after its neighbours knew it. Now it is spared only until one has its manifest. Of seeds 1 to 2,499 that have such a relay and under 40 requests, 7 more lose a disk, and all 91 pass. |
| Chaos excuses `resume` wherever it excuses `preemption`. Its slow processors come with shorter hops. | Justified: rank is unknown after a clock has jumped, and the promises about time end at 180 ms a hop. |
| `353d9f2`: a relay counts as known only if a disk that was not lost knows it; a late listing is excused beside a crawling processor. | Justified. The first is the limit on lost disks. The second holds only in harsh runs, in which `answer`, with the same 10 s, is not promised. |
| Chaos's other changes | Stricter: it judges every calm, lasting deaths of witnesses, and recovery in every run. Two seeds that had once failed were dropped, since seeds now mean other runs. `tests/protocol/old_core/test_queue.py` takes the place of one, and the other was of saving a preemption. |
| `87a320d`, `d35f60f`, `aebe990`, `6d732b8`, `7de862c` | Looser, but on the promises' own terms. |
| `b845ed8`: the audit took any stalled rival for one that is coming back. | **Too loose, and tightened** in `b579b72`. So was this check's excuse for a home that had only paused, in `3b5be36`. |
| `a59e26e`, `6772986`, `2b08695`, `15c3eda` | As strict, but that the tests beside babeld now run with configured capacities, and not learned ones. |
| `f1fb207`: `make players` excuses any failure of a player that stops early from nginx; and twenty ffmpeg viewers leave before a village's origin is killed. | **Too loose, and [since tightened](the-origin-on-real-paths.md#a-trial-with-real-round-trips).** The twenty now stay. |

## The fifth round

This and the earlier rounds are of the first promises, in which a preemption was final. Their seeds mean other runs now.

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
   `service` now excuses a home that has answered nothing since its restart, while its own disk or too many witnesses' fail (`16fdde8`). That made a failing check pass, so a second person compared it with [the promises](../docs/promises.md), and accepted it.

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
