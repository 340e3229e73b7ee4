# The changed tests of the bug round

A reader who wrote none of them went through every change to an existing test or checker from `40f71bdf` to `a1212c19`. A second such reader went on to `2f57639b`, by reading alone.

The rules were these. A failing fault test is answered by fixing the system, and its limits, timing, workload and seed stay. A wrong test is replaced by one as strict. A passing fault test never becomes an expected failure. No judge gains an excuse, no test is removed unless its feature is gone, and no test asserts nothing.

**Ran** marks a verdict for which the old test was run in simulation against the new code. All other verdicts rest on reading. No test in real time, model check or mutant was run for this page. Paths are under `tests/` unless they begin with `verify/` or `src/`.

Two tests that passed at `40f71bdf` are now expected failures, and so is the old workload of a third. The rules forbid that, so they come first. The audit gained no excuse. But one case was replaced by a weaker one, one workload is narrower, and the ledger's model allows one new refusal.

## Passed before, and now expected to fail

All three marks are strict, and the known issues list all three. The figures are from [the bug's entry](bugs/tests-that-lost-their-draw.md), and were not measured again.

| test | part | verdict |
| --- | --- | --- |
| `protocol/test_slow_relays.py`, the steward on a sixtieth of a core | sharing | **It breaks the rules, although its form was asked for.** The review before this round found that it passed by its draw, and asked for 20 seeds and a mark until all pass. It now has both, with the same limit and workload. But that remedy was for the lateness of the old code. The mark came only after `85aab0d8` had made the test's own seed fail, and failures rose from 17 to 31 of 32. That is a regression and no lost draw, and it is not mended. The worst lateness did not grow. The loop ends at its first failure, so only seed 1 is played today. |
| `protocol/test_bursts.py`, the long queue whichever datagrams are lost | sharing | **It breaks the rules.** It passed with all of its 30 seeds, five now fail, and the system was not mended. Its body is unchanged. The earlier review asked for marks on tests of the 10 s that pass with one lucky seed, but this one already played 30, and its case had failed with none of 20 others. Chance may explain it, since 13 and 21 failures in 600 prove no difference. Yet the known wait rose from 11 to 14 s, and the old code's worst in those 600 is not recorded. |
| `radio/linux/test_unshaped.py`, the flow that was offloaded before the relay started | Linux radio | **The test is new, but in substance it breaks the rules.** At `40f71bdf`, offloading was noticed although no packet of the flow had passed the rules. That is what now fails. The mark shows a loss that the narrower workload had hidden, which is better than before, but mends nothing. It covers one of the three old cases: software, with no queue of the operator's. |

Three later changes, in `6dcf4cba`, had no such reader. The flood in a steady state, in `protocol/test_slow_relays.py`, [lost its draw](bugs/tests-that-lost-their-draw.md) and became an expected failure of 20 seeds, beside a looser test that passes. The bound on the slow steward now also demands that its 400 streams be admitted. Chaos reads two more members of each relay.

## Looser

| test | part | what changed, and why that is looser |
| --- | --- | --- |
| `protocol/test_recovery.py`, the power cut as an `ok` arrives, with an empty disk | ledger | **Ran:** the old case fails, since a confirmed stream that nobody follows now stays stalled behind a lower priority. Its disks are the same as those of a start that never had its `ok`, which must preempt nobody, so both tests cannot pass. Its replacement has the same faults. It demands that nobody is preempted until a follower appears, and that the stream then has its rank within 9.9 s. That is as much as can be asked, but it is less than before. The promises state the exception, and no expected failure shows it. |
| `radio/linux/test_unshaped.py`, the two tests of offloading | Linux radio | The flow's first packet now passes the rules, as it does when offloading takes over a new flow. A flow that was offloaded before the relay started is no longer noticed at its home. That is now a known issue, with the expected failure above. |
| `verify/ledger/revisings.py` | ledger | A revision can now get 409 because two streams have had its name. The model took that for an `ok`, and now judges it as a refusal, which must never take effect. The 409 is a failure within the model's bounds for names, and is only counted beyond them. That is a true correction, but it allows an answer that did not exist before. |

## Loosened, and restored after this review

| test | part | what happened |
| --- | --- | --- |
| `protocol/test_recovery.py`, the recovered stream on idle air and after a dip | ledger | The stream was given a follower. **Ran:** without one, it stayed stalled although the air was idle. The system was then mended, and the old cases pass with their old workload and assertions. |
| `gate/test_radios.py`, the station with no figure | gate | The gate was made to run for a second before the first poll. **Ran:** without that second, a sector of 40 Mbps was cut to 4.75. The fix that needed it was undone, the old test is back unchanged, and the bug of that fix has an expected failure. |
| `protocol/test_optimum_across_zones.py`, the meshes that are too large for a pool | sharing | All six cases patched the relay's limit back to 100 streams, so none tested the relay that is shipped. **Ran:** the three with many streams pass without the patch. The old test is back unchanged, and a new one beside it has the patch. |

## Added in this round, and then loosened

Each of these came with a fix that was later narrowed, because it caused another bug. None asks less than the tests of `40f71bdf` did.

| test | part | what changed |
| --- | --- | --- |
| `radio/linux/test_cables.py` | Linux radio | It demanded that base layers which no longer fit on a shared cable be preempted until they do. It now demands that all of them stay, and one example of the old demand is an expected failure. |
| `gate/test_roster.py`, the subnet between two routers | gate | The case of a /29 was deleted, although its bug is open again. |
| `gate/test_roster.py`, the place of a stated link | gate | A link may have one place on each interface, and a new test in `gate/test_max_min.py` demands that those share one rate. It may take 120 s to return under its router, where it took 1 s. |
| `protocol/ledger/test_waits_that_end.py`, the home that cannot write | ledger | It now has a clock. A home with none must wait for its disk, as it did before this round, because it had repeated versions. A clock that is set back can still do that, which is an expected failure. |
| `history/test_writer.py`, the household with a new prefix | gate | The periods under a prefix that it has lost are now expected to be missing. Finding them by its name had given one household another's past. |

## Looser, for a reason that is recorded

| test | part | what changed, and why |
| --- | --- | --- |
| `video/test_interventions.py` and one test in `video/test_seating.py` | clients | The origin now makes a household wait for 30 s while a stop cannot be read, and these tests patch that wait to 0.2 s or to nothing. Their assertions are the same, but they no longer show that a viewer plays at once after the origin's restart. The wait is the cost of a fix: see [no-successors.md](no-successors.md). |
| `lab/emulator/test_runs.py`, the busy valley | lab | It always has 28 real relays. That is the same on 8 cores, and fewer than the 60 that it had on 32. The sizes 60 and 46 are now simulated, and 46 is an expected failure. That size failed before too. |
| `radio/linux/test_radio.py`, two links to one neighbour | Linux radio | It now waits for the next hop, since a stream waits for the survey of its way. It is stricter in the rest: the capacity must be right as soon as the hop is given, and the channel is checked as that of the link in use. |
| `video/test_upstream.py`, the endless manifest | clients | The answer has 9 MB where it had 5, because the limit on a manifest rose from 4 to 8 MB. |

## Removed

`client/test_successors.py` went with the library's successors. Its faults for a cap and for a stop, with a kept, an old and a lost disk, are now in `client/test_dead_replica.py`, which allows no rate at all while the stream is in doubt.

## Stricter

| test | part | what changed |
| --- | --- | --- |
| `protocol/test_recovery.py` and `protocol/test_forgotten_seats.py` | ledger | A start that never had its `ok` must again evict nobody, at priorities 1 and 5, and must leave the seat of a stream that a dip preempts. The limit of 10 to 14 s for taking an idle seat is back too. |
| `protocol/ledger/test_waits.py` | ledger | The full disk with one replica lost its expected failure. |
| `verify/ledger` | ledger | The judge lost the excuse for a cap that a receipt shows. It now checks that no abandoned stream returns unjudged, that no cap is written below the base layer, and that every request ends. There are two new kinds of story, and neighbours have awkward names. Homes learn that their disk fails, as real ones do. |
| `protocol/test_pending_starts_in_a_fade.py`, the longest and slowest path | sharing | Its hops lost their 20 ms of jitter, with which both starts were refused and nothing was checked. It now demands both `ok`s, and its limits are unconditional. |
| `protocol/test_reopening.py` | sharing | An assertion that had been dropped earlier is back, as an expected failure. |
| `lab/chaos/test_saved_runs.py`, run 84102002 | sharing | It lost its expected failure. |
| `gate/test_tree.py`, the call beside a meeting's seats | gate | It lost its expected failure. |
| `gate/test_minimums.py` | gate | A harder case was added as an expected failure. The old cases are unchanged. |
| `gate/test_libreqos.py` | gate | The test of devices' addresses also checks that an old `match` is ignored. |
| `video/test_dead_replica.py` | clients | The fault and the patience are the same. It expects a new stream in place of a successor, and also checks the 30 s, both caps and the missing replica. |
| `radio/linux/test_unshaped.py`, offloading in software | Linux radio | The stream must also resume without a restart. |

## As strict

| test | part | what changed |
| --- | --- | --- |
| `video/test_streams.py`, the viewer of a restarted origin | clients | The listing is held for 0.2 s, since no start now precedes it. The viewer still asks first, and the assertion is the same. |
| `client/test_feed.py`, the spare versions | clients | A timer that was patched in one module is patched in a second too. A new test covers the stall that it now causes. |
| `client/test_sender.py`, the repeated start | clients | It still demands exact values, for a clock that now advances with the wait. |
| `video/conftest.py`, `home.py`, `test_households.py` and `test_kept_places.py` | clients | Stand-ins follow the new interfaces. A new timeout is lengthened, as its neighbours were. |
| `daemon/test_mirror.py`, `daemon/test_setup.py` and `radio/linux/plain/test_first_hops.py` | store | A folder in memory no longer passes for a second disk, so they patch that check or mount a disk. The unmounted disk is refused when it is read, with the same message. |
| `daemon/test_rooms.py` and five tests' imports | store | They follow new signatures and modules. |
| `gate/test_roster.py` and `gate/fluid_air.py` | gate | Stand-ins follow the new interfaces, and a new limit is infinite by default. The old assertions are unchanged. |
| `history/test_writer.py` and `telemetry/test_polling.py` | gate | One call follows a new signature, and a stand-in can raise more kinds of error. |
| `verify/mutants/catalogue.toml` and `lab/chaos/plants.py` | ledger and store | Five mutants and two planted bugs follow the source, and make the same mistakes. |
| `radio/linux/arrival/test_counters.py` | Linux radio | A stand-in has one more field. |
| `src/airfare_lab/chaos` and `src/airfare_lab/simulator` | sharing | Two new ranges of seeds draw crowds and far rivals. The seeds that tests use draw the same workloads, and senders revise only in the new runs. |
| `Makefile` and the mark `hungry` | lab | The same tests run. Those in real time have a worker for each core, where at `40f71bdf` each had four cores. Those marked `hungry` still have four, so none runs in easier conditions than it did then, and no limit changed. Four tests of the gate were marked after three of them had [failed on overloaded cores](tests-in-tiers.md), and the workers were cut from five for every four cores. That breaks no rule, but mends nothing: two of the four have no margin, and why another lost base packets was not traced. |

## New tests

Most new tests up to `a1212c19` were skimmed, and none was found that would pass with nothing running. Those that forbid something also demand an answer, a rate or a packet.

Two later ones bound the lateness that the new marks allow. Their limits were fitted to today's results, so neither replaces its old test with one as strict.

| test | part | verdict |
| --- | --- | --- |
| `protocol/test_bursts.py`, the long queue within 15 s | sharing | It is sound. It plays the same 30 seeds for 16 s in place of 11, demands a reply to each of the 80 starts, and allows no other broken promise. But it allows 15 s where 10 are promised, for any number of starts and seeds, and drops the check for malformed datagrams. |
| `protocol/test_slow_relays.py`, the overload that is slight and over soon | sharing | It is weak. It allows a load under 97% for 0.7 s beyond the 2 s, for each breach and not in all, and plays 3 of the 20 seeds. Its only assertion is in a loop over the breaches. That runs today, but with no stream running the test would pass and assert nothing, and only the strict mark beside it would tell. It should demand that the streams were admitted. |
