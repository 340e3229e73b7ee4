# The fault tests that changed on the way to 3.0

A reviewer, a model that had written none of the code, read every change to an existing test or checker between `987dcbae` and `1bf253c7`, apart from the files that went with the earlier core.
It then took up the tests that had been loosened since `938e6bbb`. Plain ports, renames, new cases and marks that came off are left out. [The authors' account](changed-tests-of-2.0.md) has their reasons.

## Loosened since `987dcbae`, and restored

| loosening | now | result |
| --- | --- | --- |
| The audit added the delay of the run's slowest long route to every stream's times (`long_route_s`). | Deleted. The brief has no such allowance, and an overload harms the streams on short routes too. | **It hid two broken promises.** On 16 hops of 180 ms, a group stays at 287% for 2.6 s, and a stream stays active for 3.7 s after a break. Both are expected failures in `flows/test_long_routes.py`. `987dcbae` refused such routes. |
| A late return from a stall began a new steady state (`_MOVES`), so the optimum was not due. | Restored. A stream that is stalled in still air is utility that the mesh does not deliver. | The audit's test now expects both `stall` and `optimum`. |
| The chaos judge let a request wait if a neighbour's disk had been failing, if a start's first `ok` came after its replicas' deaths, or if the radio reported a link down. | All three excuses are deleted, and their two tests assert the opposite. | The 120 fixed runs and the mended scenarios pass. The open scenario of a start whose only replica is lost in mid-save breaks `recovery`, and is no rightful wait. |
| Three floods dropped whatever was over 50 ms late, and nothing checked that they still were floods. | The first form was wrong: it caught up in the event loop that also sent the video. A flood now has a thread, sends every packet, and must exceed the channel's capacity. | No base packet was lost in 12 noisy runs, and each flood sent over 50 Mbps. See below for one that failed. |
| The gate's call was timed on a link that was 83% reserved, and its upper layers on one at 87%. Both had needed over 90%. | Over 90% again. Equal households now get equal layers, which cannot fill 6 Mbps that far, so the link has 5.525 or 5.746 Mbps. The stream keeps its weight of 100, without which its top layer comes and goes. | The call passed 4 noisy runs of 4, and the upper layers 12 of 12, after the mend below. |
| The test of groups had the seeds 0 to 39, in place of the 20 that Hypothesis drew. | It has those 20 too, as drawn at `987dcbae`. | They pass. Seeds 163 and 189 passed on the earlier core and failed on this one. They pass since `a4a81ecc`. |
| `make hwsim` waited 270 s for its relays, and the x86 machines had one processor. | 90 s, and three or two processors. QEMU's part in the panics was never proved, and a panic cannot pass for success. | Not run. |

The noisy runs had a busy loop and other tests on their three cores, and a pause of up to 0.4 s about every 4 s. Two tests failed in them, and did so in their loosened forms too:

- **The test of upper layers** failed 8 times of 8, and 4 of 4 when loosened. After a pause its sender caught up in a burst, above its grant, and so filled its own queue.
  It now makes up for 20 ms at most, and times as many packets as before, with the same limit.
- **The flood after a claimed capacity** failed 1 time of 4 in either form. It got 4,726 and 4,994 kbps, where it needs 6,270. That was [a bug of the throttle](bugs/a-senders-pause-deepened-a-throttles-cut.md), which is mended.

## Changed since `987dcbae`, and kept

| change | verdict |
| --- | --- |
| The audit's excuse for a dip of 5 s, and the outside flood's 400 MB | Both had been taken back, as their authors said. |
| Cases that were marked as failing only with stewards, such as seed 3 of `test_late_answers.py` | All those marks are off. No scenario that passed has moved to `open/`. |
| Hypothesis draws the same examples in every run. | It explores less over time, but a run has as many examples, and cannot fail by chance. `--hypothesis-profile default` still explores. |
| `test_same_hash.py` accepts both spellings of a duplicate name at once. | The old test was wrong. Two spellings stand for one name there, and the status is a set of names, so a real duplicate appears once. The test now also forbids a repeat. |
| A slow plan takes its time stream by stream, and not all at once. | Milder, but the old test was an expected failure, and the new one allows no stall. Steps that cannot be divided keep their own expected failures in `test_slow_relays.py` and `test_pulses.py`. |
| The gate's forger paces itself, and the pool's test takes the highest count. | The old test was wrong, since its Python loop could not keep time. All 65,536 sources are still forged, the table must still fill, and memory is now watched during the flood too. |
| The planted bug `silence_goes_unnoticed` also disables leases. | As strict. It tests that chaos finds a stale rate, and leases alone now prevent one. |
| A throttle's limit outlasts its download. The daemon's test of a large raise is deleted. | The first asserts a changed rule. The second moved, with its mechanism, to `test_rises_behind_fences.py`. |
| The feed's invariant on `solid`, and the traitor's lanes by channel | They went with their mechanisms. |
| Starts may load a radio to 0.815 under a ceiling of 0.8. | A new test. Base layers are exempt from a ceiling, and the final load must be 0.8. |
| The ninth hop became the seventeenth. An outside run may name the promises that it is held to. | As strict. Only the new runs of old packages name any. |
| `1bf253c7`, which left path steering out | It deleted tests of steering, quotes and mirrors, and the checkers' allowances for detours, which makes them stricter. The test of a link at its ceiling now asserts the price, where it asserted a move. |

## Loosened since `938e6bbb`

| loosening | now | result |
| --- | --- | --- |
| The outside check called an overload of up to 6 s late, and so it did a stream that stayed active on a broken path, and a missed optimum. | All are wrong. Doctored records show that, and a test demands a doctored record for every check. | The runs were not played again, so earlier counts of late runs may include wrong ones. |
| The chaos judge called a stale rate late. | It is wrong, and a test holds that. | |
| Senders that hang up could be late in a tenth of 100 runs. | None of the first eight may be late. | They pass. |
| Three replicas died in turn, where they had died at once. | At once again in both outside runs. A third run keeps the deaths in turn, and the simulated test has both forms. | The simulated test passes. **Both outside runs were late,** once each, on saturated cores. With one neighbour left, a cap had no answer in 60 s, which is a known issue. With two, a stream stalled for 14.5 s too long, which is not traced. |
| Three seeds of `test_bursts.py` shared one test. | Each is a case. | They pass. |
| The large ledger read its limit of memory from the service. | At most 400 MB, whatever the service says. | The figure is unchanged. The older 200 MB was an expected failure, and 10,000 streams still need about 210. |
| Five tests of merges after many restarts were deleted. | Their stories are played on whole relays, in `ledger/test_merges_after_many_restarts.py`. | They pass. |

## The last changes

Two testers who wrote none of them read every change to a test or checker from `747c7f9a` to `558fadb3`. These were not as strict as before.

| commit | change | now |
| --- | --- | --- |
| `5678921a` | The ledger's model excused any panel that commits on one replica while some unread neighbour was absent. | Narrowed to a neighbour that may return, and was given up after that lineup began. The wait itself has no end, and is a known issue. |
| `a2bc92cc` | It undid the refusal of interrupted starts, which lost a confirmed one. The checkers' excuses for a lost rank and for an `ok` with no room came back. | As before `9214b238`. Both bugs are open. |
| `9ab36c38` | The households of `test_fail_open.py` no longer delay acknowledgements. | The limits are the same, and the load is easier. |
| `470ee65f` | A test of lending gives the lender its second borrower. | The figures are the same. |
| `0c01cca1` | The test of a sweep during a replacement sleeps, where it waited for proof. A hundred leftovers with no asker have no test. | Still so. |

`02ae6988` lets the model wait ten minutes when the roster lists a name that no relay has. The ledger's reviewer did not see it. It was read afterwards, and only adds a wait before the same checks.

## Changed since `7ae0cc0f`

Another reviewer, who had written none of them, read each change to an existing test, mock, model or checker. New cases, renames and marks that came off are left out.

`a9573020` gave the tests' slow links a bucket of 20 ms, and `b4bba877` let a sender make up for only 20 ms after a pause. Both were tried on a product that was broken on purpose, once each:

| product | test | old bucket | new bucket |
| --- | --- | --- | --- |
| no fences | a download that has just begun | fails, 6 base packets lost | fails, 8 lost |
| no fences | a download on a slower link, a flood, and a first stream on a full channel | all fail, the first two with 9 and 11 lost | all fail, with 8 and 13 |
| fences 15% too high | a download that has just begun | fails, 5 lost | fails, 4 lost |
| no fence on plain links | a fade between plain routers, with the new sender | not run | both cases fail, with a delay of 0.39 s for 0.04 |
| unchanged | the two downloads, and the fade | not run | pass |

**Both are as strict.** The test of a long download passes with no fences under either bucket, so it never tested them.

| change | verdict |
| --- | --- |
| The audit, the chaos judge and the outside check lost their excuses for a lost rank and an `ok` with no room. `test_grants.py`, `test_judge.py`, `test_interrupted_starts.py` and `test_own_caps_and_stops.py` follow. | Stricter. |
| `test_saved_runs.py`, `test_scenarios.py`, `test_order_of_caps.py`, `test_refused_retries.py`, `test_slow_relays.py`, `test_stories_of_1_1_0.py`, `test_pulses.py`, `test_optimum_on_a_wobble.py`, `test_unheard_neighbours.py`, `verify/stale_books.py` | Stricter: more seeds, cases or checks. |
| `chaos/dead.py`, `chaos/quorums.py`, `test_dead.py`, `sagas.py` and `verify/ledger/world.py` let a plain start or a listing wait without limit after a lost disk or quorum. `test_lone_homes.py`, `test_one_bad_disk.py`, `test_unread_copies.py`, `test_uptime.py` and `test_backups_from_before_the_upgrade.py` expect that. | **Looser in time,** and kept. The old ten minutes ended in a wrong answer. The tests now demand the 503, chaos counts each such wait, and it is a known issue. |
| The model's hub must go on with four of seven replicas, where it needed two of five. `test_costs.py` expects seven. | **Looser** for sudden deaths, which has an expected failure in `test_hubs.py`, and stricter for a power cut. |
| `test_recovery.py` and `test_order_of_requests.py` expect a refusal or 503, where they expected `ok` with no room. One story's sender now numbers its start, and another's never asks again. | The old tests expected a bug. An unnumbered start may now miss `answer`, and has its own expected failure. |
| `test_forgotten_seats.py` crashes the home before the `ok`, and not after it. | The old test was wrong: an acknowledged stream keeps its rank. The assertion is the same. |
| The audit accepts a refusal on a route of over 8 hops and 1.44 s. `test_long_routes.py` switches that refusal off to keep its cases. | A new allowance, which is not counted. It is kept, since the goals cover 7 hops. |
| The test of a lighter title in `test_true_bookings.py` became an expected failure. | It was new, and its fix was withdrawn. The bug is a known issue. |
| `test_feed.py` set the time for which old heartbeats are borne to 0.2 s. | Looser, and restored: it uses the shipped time. |
| The test of weights at a later hop gives each household two connections. | As strict. The limit is the same, and a product that holds weights to 2.4 fails it. |
| The expected failures for one ceiling on two interfaces, a sender's old address, a firewall's drop, 181 neighbours, an IPv6 sender, a light weight and the deepest fade were deleted. | Each has a passing test in its place, and what is left of a bug has a new mark. |
| `chaos/watched.py` reports sated borrowers. | No looser, but it tests nothing: chaos has no borrowers, so the set is always empty. |
| A slow simulated processor counts no calls of the garbage collector or of Python's subclass checks, and begins with empty caches. | As strict. Those calls depended on earlier tests. |
| Four planted bugs of the ledger, the recorded datagrams, `test_old_neighbours.py`, `test_leases.py`, `test_classes.py`, `test_greetings.py`, `test_drops.py`, `test_late_connections.py`, and the origin's mock home | Ports, and as strict. |

## Changed since `8b693ecc`

Another reviewer, a model that had written none of them, read each change to an existing test, checker or part of the lab up to `b0a9afca`, and ran the old form where the reason was in doubt. New cases, renames and marks that came off with a fix are left out.

### Looser, and not justified

| change | why | now |
| --- | --- | --- |
| `test_bridged_fades.py` expects a capped stream's capacity to climb behind a shaper with a burst of 30 kB. | That case passed until `7299493a`, and it was right. The fix of a capacity that stuck after a dip broke it. Test and fix are both newer than `8b693ecc`. | [Fixed](bugs/a-shapers-burst-looked-like-the-end-of-a-fade.md). The case passes again, unchanged. |
| The test of a change at the far end of very slow hops sets the lease to 10 s, and switches the refusal off. | It passes only on a product that is not shipped. With no patch, the same story passes on hops of 250 and 290 ms. | Mended. Hops of 250 to 300 ms run with no patch too. |
| The expected failure of a cut and a stall on 16 slow hops lost its mark. | It passes because its record has no reply and no rate. | Deleted. The late cut has an expected failure on eight hops of 290 ms. |

An attempt to admit every written start was left out. It moved the crash in `test_recovery.py` and `test_forgotten_seats.py` to before the write, and 46 old cases failed on it.
That move was justified for a silent sender, whose history is that of a confirmed start. It was not for a numbered one, [which can be told apart](the-proved-limits-judged.md#a-start-that-was-written-but-not-answered).

### Looser, and justified

| change | why |
| --- | --- |
| `test_hard_cases.py`, `test_long_routes.py` and the outside run `half-a-second-a-hop` expect a refusal or a stall on routes of 2.7 to 4 s, where a stream had to run. Their running streams now have routes of about 2 s. | No cut can cross such a route in the promised 2 s, so a stream that runs there breaks a promise at any fade. The bound of 2.5 s follows only from our own 3 s. |
| `chaos/dead.py`, `chaos/quorums.py`, `test_dead.py`, `sagas.py`, `test_uptime.py` and the ledger's model let listings and plain starts wait without limit for an unread neighbour, with a kept disk too. | A kept disk looks like an old image, after which the old ten minutes ended in a wrong answer. New cases and a planted bug demand that the wait ends once the neighbour is heard. |
| The model lets such a wait need the operator after any relay's bad disk or an import, where it took the home's own. | The name must still be one that no relay has, and the check of renames already had this condition. It excused 2 more stories of 557, none of them for an import alone. |
| A lone gateway with an empty disk gives 503 until `--trust-disk`. | It looks like one whose neighbour is off, and there the old answer lost confirmed data. |
| An emulated radio finds no new neighbour across a partition. | The lab told the relays of a conflict that it hid from the audit. Nine saved runs that have partitions and hearing pass with the old radio too. |
| The valley skips windows in which its own sender was 80 ms late. It waits up to 5 s for a later base packet, where it waited 1 s. | The old test measured its sender, and could take a packet in a queue of 1.2 s for lost. The 10% and the demand for no loss are the same. |
| Two tests of the origin set the 15 s before a lighter booking to 0. `test_households.py` allows more layers in a ladder. | Both follow fixes. The two tests also pass with the shipped time, in 15 s. |
| Three new cases became expected failures: a tail with no figure, a new steward's wait through further falls, and a lost report of the first fall in 800 s. | Each came with a fix that was then undone. The tests are right, and the bugs are open as before. |
| Chaos no longer calls `note_sated`. | It only ever passed an empty set. |

### As strict or stricter

The flood's priority, the queue at the source of `why`'s flood, `test_breaks.py`, the gate's stops and ceilings, a sender's old address, early drops, a stopped relay's figure, the deepest fade, two old images and a seat, `test_spare_boxes.py`, the recorded releases, and the origin's samples and state folder.

`test_against_the_programs.py` compares a listing only once [it has come twice in a row](bugs/nft-aborts-while-a-table-is-replaced.md). Each test of `test_proxies.py` has its own relays, since a repeat met the names of the run before.

## The checkers' excuses

A relay that lacks news can always wait, refuse or stall. So a hazard now excuses only what that costs: `answer`, `refusal`, `stall`, `resume` and `optimum`.
Harsh air, a one-way loss and a starved relay no longer excuse `stale`, `overload`, `queue` or `preemption`. The audit, chaos and the outside check count and show what they excuse, and doctored records test that.

The fixed chaos runs and the saved scenarios pass under this rule. One test did not: the excuse had hidden [a stale rate on slow hops](bugs/a-stale-rate-on-slow-hops.md).
That test now allows exactly this breach, beside an expected failure for it. Chaos still finds its planted bugs. No second reader has seen this change.

At `8120903a`, the 244 seeds from 7100000 to 7100750 that have harsh air or a one-way loss were played, and 37 had an excused breach. Two had that stale rate (7100050 and 7100413).
In 7100608 an interrupted start with no number and no room was never answered, which is a known issue. Of the outside runs, only `harsh-air` was played again, and it showed the stale rate too.

## Still looser than it was, or than the goals

- No file of the ledger is a target of `make mutants`. It has only planted bugs.
- The tests of a returning start that takes only free air, and of a replica that reports a huge incarnation, have no port.
- The test of a suspected path kills four relays, where it killed one. A follower gets no warning before a break that is reported promptly.
- A one-way loss excuses waits anywhere in the mesh for 12 s. A clock's jump excuses the ranks of later preemptions. Both are counted.
- The checkers allow a refusal above a load of 90%, and 3 s to notice a break. The goals forbid no refusal and give no time for a stall, so these are the documents' own terms.
- The audit passes prices of half to twice the saved ones, where the documents promise 30%.

A second reader found the stricter checkers of `0df3dd2c` no looser anywhere, but a test in `test_breaks.py` had lost its check for malformed datagrams. That is restored.
The new expected failure of a stream that routing moves onto a full channel passed in 5 runs of 18, with 7 to 586 packets lost in the others. Its home is now paused for 0.6 s at the move, so that it fails each time.

## The soak's connections and faulty capacity lines

`tests/soak/run.py` connects again when an outage leaves no route, and counts those seconds as silence. `test_capacity_file.py` lets a faulty line make several names unknown, and has five more cases. A reviewer who wrote neither found both slightly looser, and accepted them.
