# The changed tests of 4.0

This page judges each change since `017e4e53` to an existing fault test, checker, audit, judge, model, mutant or saved scenario. It is model-reviewed, by a model that wrote none of the changes. The last commit reviewed is `966d59fd`.

The reviewer read the whole difference, and ran a few old tests against the new code. It also planted the eight mutants that are new, changed or next to the deleted one, and none survived. Their control run with no mutation did not end in the time allowed, so that is weak evidence.
A row covers all the cases that changed for one reason.
A change is *as strict* if what was confirmed still stands, and what waits or is refused is checked exactly. [The claims that an item is no longer wrong](which-wrong-answers-no-design-avoids.md) are judged separately.

No passing test was given the mark of an expected failure. But the first three below now accept what they used to forbid, and the fourth lost its hardest cases.

A second model read the later changes, up to `12031613`, and found none looser. They lift one expected failure, add another as a new test, and make a planted ARP entry permanent.

## Looser

| test or checker | what changed | what was done |
| --- | --- | --- |
| `zones/test_deep_fades.py`, three quick falls | A stream that fits may be preempted once, for up to 3.5 s. The old test fails on all three seeds. It was traded for an overload that now ends in time. | Left. It is a case of W20, a preemption in vain. |
| `audit/preemption.py` and `outside/air.py` | A new excuse: for a round trip and a second, a new stream may give way to any other. It must still lack room, and resume. The promise of preemption is weaker to match. | Left. Without it an overload outlasts 2 s. |
| `test_reopening.py`, a rival that came into range during an outage | It demanded that the seat was kept, and now expects the start to take it. The old test fails in one of its two cases. Its radio heard the dead, which no real one does. | Left. It is a case of W13, a forgotten seat. |
| Slow hops in `test_breaks.py`, `test_pulses.py`, `test_hard_cases.py`, `test_long_routes.py`, `test_late_stalls.py`, `test_changed_routes.py` and `outside/directed.py` | Their delays were lowered to what is still admitted. The old ones must now be refused, which is checked. But nothing showed that an admitted stream now stalls on one hop of 1.1 s, two of 0.6 s, three of 0.4 s, five of 0.3 s or seven of 0.25 s. All five ran before. | A new expected failure shows it. |
| `audit/admission.py` | It excuses a refusal on any route that is too slow by the new measure, and not only on over eight hops. Nothing changes for hops of up to 180 ms. | Left. A refusal breaks no promise. |
| `test_recovery.py`, a rank that no disk has | The expected failure became a test that expects the loss, and the promise gained an exception. | Left. W24, the lost rank, is not fixed by it. |
| `verify/ledger/world.py`, one neighbour is enough | A new excuse: the home may wait for a witness after it has given a neighbour up, or one was renamed. `--trust-disk` must then end the wait. | Left. The wait replaces a lost stream. |
| Two saved scenarios with hops of 400 and 450 ms | Their files are unchanged, but starts in them are now refused. One had no stream left, so it tested nothing. | Mended. They also run with those starts admitted. |
| `test_needless_refusals.py`, a loss of 12 s | Its expected failure passes only because a loss now spares the beacons. The known issue had no test left. | Mended, with an expected failure that loses them too. |
| `outside/boxes.py`, two boxes at once | The spare now has `--trust-disk`, so no run on real processes has a spare's confirmed cap. Its author says that the old run hung at `017e4e53` too. | Left. The new run checks a refusal and the earlier cap, and has no excuse. |
| `test_no_way_round.py`, three silent sides | At `fd505244` it stopped demanding the order of starts that are 2 s apart, because a new order of the queue failed it. | Its author has restored it word for word, in a later change of that order. The reviewer read that change's tests, and did not run them. |
| `ledger/test_one_history.py`, which replaces `test_order_of_caps.py` | It took any answer to a cap. Its first `--trust-disk` of two overrode nothing, so two overrides in a row were untested here. | Mended. It demands each answer, and has that case, which passes. |
| `video/test_redirects.py` | It no longer looked at the answer. | Mended. |

## As strict

| test or checker | why |
| --- | --- |
| 26 caps after `--trust-disk`, in `ledger/` and `test_same_name.py` | They demand exactly `overridden`, and that the earlier cap stands. Most also confirm a new stream's cap. Three helpers have a crash where they had a power cut, since their first cap must be confirmed. |
| `test_same_name.py`, one race | It takes either answer, and demands the listing that matches. |
| `test_unheard_neighbours.py` | The start that used to be lost now waits. Both ways out of the wait are tested. |
| `test_spare_boxes.py` | It has more cases, and two expected failures pass. The new one is the rest of the same bug. |
| `verify/ledger`: `Overriding`, the judge and the choice of replicas | A refusal is wrong without an override. A cap stands exactly if it was not refused. |
| `test_tails.py`, and the harnesses that consent to one disk | The assertion is the same, with the product's default. |
| `test_refused_retries.py`, `test_proxies.py`, `test_ordering.py`, `test_interrupted_starts.py` | The list of refused names is gone. Real relays now show that a late start does not run, even after a restore. |
| About 30 interrupted starts, in `test_recovery.py` and `test_order_of_requests.py` | A repeat gets `ok` where it got 503. Nobody is preempted before that, and rank decides afterwards. The earlier review asked for this design. |
| The fixtures for beacons, and the harnesses of two boxes and old releases | Every radio has beacons now. The assertions are the same. |
| `test_no_way_round.py` | A start waits for as long as beacons come, and is admitted within 5 s afterwards. Two long-dead relays keep no seat, with a clean audit. The deleted loss of 90 s was a duplicate. |
| `test_waits.py`, `test_waiting_crowds.py`, and three scenarios of dips | The limits are tighter, and the scenarios must now be clean. |
| `test_eviction.py` and `test_seats.py` | Their times follow the moment at which the fault is aimed. Both still assert that they hit it. |
| Two deleted tests, of a radio with no beacons and of one that hears a dead relay | Neither radio exists. |
| The grace, in `test_grace.py`, `test_shell_rules.py` and `test_allocator.py` | It is gone, and cuts must come sooner. A slight dip now costs a layer, which no promise forbids. |
| `test_pending_starts_in_a_fade.py` | Overloads must end in 2 s, where they had 3 and 4.5 s. It relies on the audit's excuse above. |
| `test_steady_state.py` | Its wobble was changed, and one old case does fail. But there the layer is granted at 15.8 s, with a clean audit, so that case no longer tested a late change. |
| Expected failures that pass with the same assertions | They only lost their marks. Those of `test_slow_relays.py` and `test_autorate.py` gained a harder case that still fails. |
| `test_drops.py`, `test_forwarding.py`, `test_open_bugs.py` and `test_figures.py` | Each case has a successor in `arrival/`, `test_cut_off.py`, `test_senders.py` or `test_first_hops.py`, mostly with real relays. |
| `test_busy_home.py` | The old collector is gone. |
| `mesh()` and 105 saved scenarios and trials, with `fences` off | Fences are new in the lab, so these run as before. Nothing else differs in the files. They do not test the new default, which three in four drawn runs have. |
| `test_long_listings.py` | It reads a listing that is now sent in parts. The limit is the same. |
| `map/test_directory.py` | It demands `unknown` where there is no witness. |
| `video/`: revisions, links from the master playlist, and segments that show their rate | The faults and assertions are the same. A household is never between two streams, so that test went. |
| `outside/`, without `unanswered` | The relay ignored that field, and the doctored records still fail. |
| The mutants, `verify/zones`, `verify/books`, `verify/adversary` and `chaos/watched.py` | They follow the code. One mutant went with its line, and three are new. |

## A wrong guess

A start beside a partitioned rival is now admitted after 23 s. Before, it waited for the heal and was then refused. That looked like the squeezed start of W8 again.
But in the lab a partition ends the interference too, so the start fits, and the heal is a new conflict. A rival that still interferes while none of its beacons arrives is W40, which stays Wrong.

# The changes since `304b185f`

This part is model-reviewed too, by a model that wrote none of these changes. It read the whole difference, and the later changes to tests that are new since then. The last commit reviewed is `0cab5c60`.
It ran the old versions of twelve simulated test files on the new code, where 58 of 428 cases failed. Four of those were expected failures that now pass, one was an unchanged test (a flood of starts), and the rest are in the rows below. It also ran three old tests of the gate on real packets.

No fault test that passed has been marked as an expected failure, but rows 5 and 8 come to the same for two tests of the gate. Six of the protocol's seven new expected failures also fail at `304b185f`. The seventh compares how often two streams stall in a pause, which both always did then. Those of real packets and of the origin were not run there.
Some changes were landed although unchanged fault tests then failed, such as the saved run 304600116. No limit or seed of those was changed, and that run passes again.

## Looser since then

| test or checker | what changed | the old test on the new code | what was done |
| --- | --- | --- | --- |
| 1. The time to report a crash: `test_breaks.py`, two tests of `test_slow_relays.py`, and `stall_bound` with its two planted lies | Limits of 1.23 to 1.5 s became 1.75 to 1.93 s. The old limit now holds for the fall to the base layer. | **Seven cases fail,** at 1.48 to 1.74 s. A crash is really reported up to 0.7 s later. | Left. It is [a stated trade](riding-out-short-silences.md) for no stall in a short pause, and the promised 3 s are checked as before. |
| 2. A start whose `ok` was lost in a crash: `test_recovery.py`, `test_forgotten_seats.py`, the runs of `outside/` that interrupt a start, and a new excuse in `air._contends` | It may now preempt a lower rank, even if its sender has gone. Tests that forbade that were deleted, or give it a lower rank. The promise that a start evicts nobody has an exception. | **About 35 cases fail.** A running stream is preempted for a start that nobody may want. | Left. [No design can tell that history](the-ledgers-last-wrong-answers.md) from one with a confirmed start, which used to lose its rank. The new rule is checked exactly. |
| 3. A neighbour that is new to the home: `ledger/test_waits.py`, and an excuse in `verify/ledger/world.py` | After a power cut, a home may wait beside such a neighbour alone. | **It fails.** The start waits until an old neighbour is back. | Left, since the wait replaces a lost stream. The excuse also covered any replaced disk of the home, and now needs a second bad disk. |
| 4. A cap and a revision that conflict: `Judge.yields` | An earlier one may give way to a later one. With more bad disks than the bounds allow, that can be a confirmed cap. The promise of durability has that exception now. | In 2,600 stories the excuse was used 8 times. Twice it was for a confirmed cap, both beyond the bounds. | Left. Both cannot be in force, and the stream used to stall. |
| 5. 3,000 households that are each held to a ceiling, in `gate/test_plans.py` | It has 500 now. Its author cut it after 3,000 got no classes within 60 s, and declared that only when asked. | Not run, since it holds the whole machine's network lock. **It hides a regression:** in another trial, 3,000 households were unshaped for over 45 s after the gate's start. | Partly mended. Idle households no longer delay busy ones, which a test with no kernel checks. That 3,000 busy ones can wait for over a minute is a known issue, whose expected failure has no kernel. So a test that passed has in effect become an expected failure. |
| 6. The gate's memory under forged addresses | Three tests on real packets became one with no kernel and 50 numbers. Nothing checks the service's limit of 200 MB. | Not run, for the same reason. | Left. Its author measured 132 MB with all numbers in use. |
| 7. Where a ceiling holds: `gate/test_plans.py` and `test_ceilings.py` | Two tests moved the file from the household's roof to the gateway. The gateway's own LAN must now be named. The promise is narrower. | **Both fail.** An upload with a ceiling of 4 Mbps runs at 19.7, with no warning. | Left, with its upgrade step. The promise and the manual still covered a roof, and were corrected. |
| 8. Telling a download from a film, with `test_household.py` and `test_table.py` | They went with the gate's streams, but the feature stayed and had almost no test. An open bug lost its test and its known issue, and was not fixed. | **Two of six rhythms fail.** A film was known one request later, and a download that pauses every 12 s counts as a film. | Restored, and the first was then fixed. The second and the open bug are expected failures, with a known issue. |
| 9. Other features that outlived the gate's streams | A lone download's speed, pools with both versions of IP, and the stopping of an older gate's streams had no test left. | All pass. | Restored. |
| 10. Two boxes of one name, in `test_same_name.py` | Every case was changed to boxes that neighbours cannot tell apart. | Four fail, since the second box no longer takes over and confirms nothing. The rest pass. | Mended. All others run with both kinds of box. |
| 11. A slow route, in `test_long_routes.py` | Three hops must take 530 ms each, and not 370, before the stream falls to its base layer. | It fails, but no fade overloaded such a route for 2 s in 36 runs. | Mended. The test of a fade has three such routes. |
| 12. A sender's own fall to its base layer, in `outside/library.py` | It is left out of the record, so a needless one is not judged. It used to be a stall, which was. | Not run. | Left. Its version is checked, and the simulator's record has it. |
| 13. A dead replica, in `chaos/quorums.py` | The judge allows one more wait: one of two replicas dies just as the other is back. | The relay waits in the same way at `304b185f`. | Left. The judge had counted a link as up an instant too soon. |
| 14. An evening's downloads, in `make packets` | Each needed 90% of its grant. It now needs 0.25 Mbps, and nothing on an overcrowded evening. | It cannot run, since households have no grants. | Left. The floor catches only starvation. |
| 15. An upload through a gateway with no `mesh_prefixes`, in `test_cut_off.py` | It ran, and is now refused. The other tests of uplinks give that setting. | The new test demands the refusal. | Left. A clear refusal replaces a wrong `active`. |
| 16. Two tests that are new since `304b185f` | `test_two_gates.py` settles for 27 s, and not 15, since downloads yield more slowly. A test of 30 fades in `test_tree.py` got a harder tree, but 2.5 s for 2 and a longer delay. | The first was not run. **The longer wait skips a spell in which the air idles.** The second passes. | Its author has added an expected failure for that spell. The second is restored beside its successor. |

## As strict since then

| test or checker | why |
| --- | --- |
| `releases/test_wire_format.py` and `golden/4.0.0` | No released format changed. The wire of `304b185f` was never out, and fails two tests, so a mesh cannot mix that commit with this one. Its store is still tested. |
| `gate/test_fail_open.py`, `test_evening.py`, `test_shares.py`, `test_firewall.py`, `test_complaints.py`, and `outside/gateway.py` | They wait for a class in place of a stream. Their speeds, times and losses are the same. The tests of base packets and shared air are unchanged. |
| A flush of the firewall, in `gate/test_gate.py` | It stopped the relay, which frees all households by design. It now breaks the relay's `nft`, and checks that the rules stay away. |
| `rules-in-the-kernel` | The operator's queue has a filter, without which the lab's air forwards none of its packets. Its author says that `304b185f` fails without it too. The checks are the same. |
| `map/test_real_mesh.py` and `test_sinking_groups.py` | The first shows a gate's trouble in place of unmanaged households. The second has one more case. |
| Weights in `gate/test_plans.py`, the bound in `test_ceilings.py`, and `test_tiers.py` | The limits are tighter. |
| `soak/` | It also judges calls. A fault of a village's gate now hits the gateway's, and silences are added, so a seed's story is harder but not the same. |
| `households-at-an-origin` | It failed at `304b185f`, for a wait that the manual describes. It now allows that wait. |
| `air._paths_run` | A better stream that is listed as active has its airtime, followed or not. |
| `test_relay.py` and `ledger/test_versions.py` | Their workloads grew with a constant, so that they still reach their case. The old ones fail only for missing it. |
| `test_spare_boxes.py` and `client/test_successors.py` | Each had expected a wrong answer, and now demands that nothing is lost. |
| `arrival/test_watch.py`, `plain/test_scout.py`, `test_probes.py`, `test_unshaped.py`, `test_api.py` and `video/test_right_bytes.py` | A model became real routers, or a guess became a stall or a refusal, which is checked. |
| `gate/test_listing.py` | Windows' encodings and circuits whose rows differ are now read, with a note. |
| `test_promises.py`, and expected failures that pass | The first runs with fences. The others only lost their marks. |
| The ledger's new stories, `chaos/plants.py` and the mutants | They follow the code, or add claims. The mutants were not run. |

## Gone with their feature

- The gate's streams: their starts, caps, stops, ladders, reasons and routes for uploads, with `test_orders.py`, `test_equal_households.py`, and cases in `test_spare.py`, `test_classes.py`, `test_open_bugs.py` and `test_first_hops.py`.
- A ceiling's burst of 500 kB.
- The margin for slides, with its test and its mutant. The slides themselves are tested as before.

# The changes since `8976c1ae`

This part is model-reviewed too, by a model that wrote none of the changes. It read the whole difference of `tests/`, `verify/`, the audit, chaos and the simulator, up to `a6db5245`. It ran sweeps of its own, but not the authors' tests or the mutants.

The audit's rules did not change, and no passing test became an expected failure.

## Changes that were proposed and not made

Each would have let the audit pass a run that it fails today. All three runs are saved as expected failures instead.

| proposal | the run |
| --- | --- |
| Begin a new steady state when a restarted home says that it is ready. | Other streams slow down for a start that has waited ten minutes. |
| Leave out of a home's 615 s the time in which it has no neighbour. | A home with a lost disk lists its streams after 620 s. |
| Judge a start on the last route that its home read, if it has had none since it asked. | The audit calls a start squeezed although there was room, because its route was withdrawn for 57 ms. |

## Tests that now demand less, and why

| test | what changed | verdict |
| --- | --- | --- |
| A flush that no relay mends, now in `radio/linux/test_recall.py` | Packets had to pass unshaped at once. They now must once the lease of 4 s has run out. | Accepted, since the old test demanded the bug. A relay that is reloading its rules looks at first like a dead one. The new limit has no slack, and is that of any other death. |
| `gate/test_plans.py` | Its set-up waits until the gate has started. | Accepted. A ceiling is promised only while the gate runs. The test no longer bounds the gate's start, which took 8 s on a quarter of a core. |
| A home that only observes, in `arrival/test_watch.py` | That home now has the right to count packets. | Accepted. Without the right its start is refused, which a new test demands. |
| Four expected failures: a viewer that only reports, behind a rejecting firewall; a flood beside a stopped relay; a move onto a full channel; a lost report on seven hops | Each demanded what has been proved impossible. The first three became passing tests of what can be done, and the last stays an expected failure. | Accepted. Each has a bound. |
| The expected failure in `zones/test_dying_stewards.py` | It became 15 cases, which allow a stream to give way out of rank, but only if the right one's stop came too late. | Accepted, by the stated rule of preemption. |
| The expected failure of 3,000 households, in `gate/test_roster.py` | It passes, but shows only that the gate knows them within 2 s. The kernel takes 6 to 15 s for their classes. | Accepted. The rest is a known issue, whose time `test_plans.py` prints and does not bound. |

## As strict in this part

| test or checker | why |
| --- | --- |
| `chaos/watched.py` and `chaos/trial.py` | The first checks more streams. The second adds two hazards to fresh seeds, and leaves saved runs as they were. One of them, a quick reboot, made a saved run 1 s late when it was tried on all runs. |
| `verify/ledger/machines.py` and three mutants | They follow the code. Their author ran the three, and all were killed. Of the ledger's 45 full cases, it ran 12. |
| The simulator's senders | They follow the library: each has its own patience, and keeps to its base layer while its home is in arrears. |
| `allocation/test_fading.py` | It plays each seed with the fade margin and without, and checks the 2 s on both. |
| `test_same_name.py` | Its clone also shares the boot, so that the ledger's stories still reach their cases. |
| `test_optimum_across_zones.py` and `test_slow_relays.py` | Expected failures pass, under harder conditions than before. |
| Relays that take 8 ms for every event, in `test_slow_relays.py` | This expected failure now passes, in its author's run and in the reviewer's. It has been replaced by one at 20 ms, and by a bound on the steps at 12 ms. |
| `daemon/test_collector.py` | It turns off the new pause after a start, so it measures what it did. |
| `arrival/test_feedback.py` | TCP's cases moved to another class, with the same spans. |
| The 500 households in `gate/test_plans.py` | They are now 500 of 3,000, and are counted at the receiver, with the same limits. |
| `gate/test_roster.py` | The table for forged addresses grew with the number of newcomers in a tick. A long list is now in the tree at once, so its test checks that few idle households have classes. |
| `radio/linux/test_enforcer.py` | It leaves out the reads of a concurrent check, and counts writes as before. |
| `outside/directed.py` and `television.py` | Two runs had ceased to reach their cases. Their checks are the same, and the first is now late. |
| The fixtures of `video/` | Files of random bytes got real headers or a place in the manifest. |
| `model/test_room.py` | An expected failure passes, with an exact figure inside its old range. |
| Test doubles and fluid models | They follow the code. |

# The changes since `a6db5245`

This part is model-reviewed too, by a model that wrote none of the changes, apart from the new tests that it names as its own. The last commit reviewed is `5847b5f8`.

## The last changes before `cb7cfd6a`

[Their author said](quicker-queues.md#four-tests-that-the-merged-changes-turned-red) that nobody else had read these. No limit, timing, workload or seed of a passing test changed, and none became an expected failure.

| change | verdict |
| --- | --- |
| The dying steward's expected failure in `zones/test_falls.py` plays twelve draws of its mesh. | As strict. It can pass only if all twelve do. Its first draw, which had begun to pass, is no longer played. |
| The raise that crosses a fall, in the same file, lost its mark. | As strict, with the same seed. The known issues kept a marked line for crowds and backlogs. |
| The stand-in for a roll in `verify/books/machines.py` says that the air is crowded. | As strict. The model then takes the branch that skips a plan, as it did before. The other branch only tells the allocator of a path again, which the model ignores. |
| `lab/chaos/test_needless_preemptions.py` is a new expected failure. | It stops at the first of its five seeds that fails, so it shows nothing of the other four. |
| The handshake reads the 16 counters before a restarted neighbour's proof. | Safe. It applies only to an epoch that this run has never verified, and whose earlier datagrams were already held and read. In 20,000 random stories of restarts, returns and recordings, it let no datagram be read twice. It had no test, and the reviewer added `transport/test_handshake.py`. |
| `_is_under_way` and `_may_finish` in admission. | Safe, by reading. Each start that may hold a reservation is in exactly one of the three sums that a turn is checked against. Starts that are under way cannot wait for each other in a ring, since the most junior is told that it is queued. |

Those stories showed one older flaw. A held datagram that has overtaken the proof is not marked as seen, so one copy of it is read again. That does no more harm than a datagram that is delayed.

## Five new excuses in the judge of chaos

[Their author](nineteen-wrong-runs.md#where-the-judge-asked-for-more-than-is-promised) calls these corrections. Each agrees with a sentence that the documents already had, and has a test on both sides of its edge. But **each lets a run pass that failed before,** and the last three were [proposed and not made](#changes-that-were-proposed-and-not-made) earlier. Four expected failures pass only because of them. So a count of wrong runs under this judge cannot be compared with an earlier one.

| the judge now allows | verdict |
| --- | --- |
| A stream whose first grant is `preempted` ranks last. | Looser, and accepted by the stated rule of preemption. In the four saved runs, such a stream had its base layer within 2.8 s. It also excused a saved start that had lost its rank in a crash, and has been narrowed. |
| A start may wait while all its home's live neighbours are new. | Looser, and accepted, since the ledger's table of waits has that row. It also covered a home with no live neighbour, and has been narrowed. |
| Others may slow down 3 s before the answer to a start that has waited for 600 s. | Looser, and accepted. It is exactly an earlier review's finding. |
| The 615 s after a lost disk count only beside a live neighbour. | Looser, and accepted, as the ledger's page states it. One limit of `audit/test_answers.py` grew by 10 s, and the old one is kept for a neighbour that is there at once. |
| A start's load is judged on a route that was withdrawn up to 0.1 s before it came. | Looser, and accepted. The old judge had no route to judge it on, and called it squeezed in on idle links. |

## As strict since `cb7cfd6a`

| test or checker | why |
| --- | --- |
| `lab/chaos/test_needless_preemptions.py`, now in `test_saved_runs.py` | Its five seeds are saved trials, and must break no promise at all. One was a bug that is fixed, and four pass by the first excuse above. |
| `outside/history.py` and `valley.py` | They only keep results that they used to work out again. |
| The stand-ins of `video/test_households.py` and `video/home.py` | They follow the code, for booked meetings. |
| `gate/test_plans.py`, weights at a later hop | It waits until the gate has started, as that file's other tests do. The limits are the same. |
| `gate/towers.py` and `test_towers.py` | The fluid model has trains of packets now. Its author once made a full queue kinder to them, and added a short queue on a real kernel as the check. |
| Slow processors, in `test_slow_relays.py`, `test_optimum_across_zones.py`, `test_a_busy_gateways_return.py` and `zones/test_power_cuts.py` | A slow relay now refuses starts. These tests hide the slowness from it, so their workloads and assertions stay as they were. |
| `radio/capacity/hub.py` and `bridge.py` | They deliver probes at every step of 2 ms, which trials need. Three expected failures pass with the same assertions. |
| `radio/capacity/test_shown.py` | Two tests of the blind rise went with it. Their successors bound the queue during a flood. |
| `zones/test_falls.py`, `test_old_news.py` and `test_rivals_with_a_long_way_round.py` | Four expected failures pass with the same seeds and assertions. Two seeds end in time only by a preemption out of rank, which that test never forbade. |
| `outside/old_packages.py`, with kills | It had recorded an outage while the relay was running. Less time now counts as one. |
| `verify/adversary/puppets.py` | Its election now calls a step that the product moved out of `_is_trusted`, and `zones/test_races.py` had failed without that. Its relays behave as they did before, and no check changed. |
| `outside/peak.py` | It is new, and one of its fades was made deeper. |
| `history/test_commands.py` and `daemon/test_rooms.py` | They follow the wording. |

## Other changes since `cb7cfd6a`

| test | what changed | verdict |
| --- | --- | --- |
| The saved run 100079003000 | It was an expected failure over 20 seeds of losses, and is now a passing test with one. | Accepted. One of the 20 still fails, which the known issues say has no test. |
| `make upgrade-test` | It starts from the packages of 3.0.0, and not 1.1.0. | Accepted, as a change of workload. The library of 1.x always sends a field that is now refused, so the old runs could not be played. No run has a library or a gate of 1.x now. |
| The saved runs 100096100255, 100083506022, 100083514077 and 100083011151 | These expected failures pass, and the last was deleted for its 70 s. | Accepted. The last two pass only since other changes moved their draws, so another run of their kind is an expected failure. |
| A misfiled household in `gate/test_towers.py`, which is new | Its innocent neighbour, if that is unlisted, may also be placed on its true tower. | Accepted. The rates that it demands are the same. |
| The relays on ns-3 | They send consecutive probes with no jitter between them. | Accepted, since a real relay sends them in one loop. It makes pairs of probes more exact than before, so figures from ns-3 may gain by it. |

The reviewer ran all 77 cases of the model checks at `ebe3e5f8`, after the protocol's last change. None failed, in 7.7 million states. It did not run the mutants, the adversary or the authors' real-time tests.
Chaos seldom has a long ledger, many ended streams or a crowd that resumes. So the reviewer also played 135 fresh seeds with the new rules for those forced on, and none was wrong.
