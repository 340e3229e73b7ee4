# The changed tests of the bug round

A reader who wrote none of them went through every change to an existing test or checker from `40f71bdf` to `89112290`.

The rules were these. A failing fault test is answered by fixing the system, and its limits, timing, workload and seed stay. A wrong test is replaced by one as strict. A passing fault test never becomes an expected failure. No judge gains an excuse, no test is removed unless its feature is gone, and no test asserts nothing.

**Ran** marks a verdict for which the old test was run in simulation against the new code. All other verdicts rest on reading. No test in real time, model check or mutant was run for this page. Paths are under `tests/` unless they begin with `verify/` or `src/`.

No judge or audit gained an excuse, and no passing test gained the mark of an expected failure.

## Looser

| test | part | what changed, and why that is looser |
| --- | --- | --- |
| `protocol/test_recovery.py`, the power cut as an `ok` arrives, with an empty disk | ledger | The stream was given a follower. **Ran:** without one, a confirmed stream stays stalled behind a lower priority. Its disks are the same as those of a start that never had its `ok`, so the two tests cannot both pass, but the follower hides that the bug is open again. |
| `protocol/test_recovery.py`, the recovered stream on idle air | ledger | The stream was given a follower. **Ran:** without one, it stays stalled although the air is idle. |
| `gate/test_radios.py`, the station with no figure | gate | The gate now runs for a second before the first poll. **Ran:** without that second, a sector of 40 Mbps is cut to 4.75. |
| `protocol/test_optimum_across_zones.py`, the meshes that are too large for a pool | sharing | All six cases patch the relay's limit back to 100 streams, so none tests the relay that is shipped. **Ran:** the three with many streams also pass without the patch. |
| `radio/linux/test_unshaped.py`, the two tests of offloading | Linux radio | The flow's first packet now passes the rules, as it does when offloading takes over a new flow. A flow that was offloaded before the relay started is no longer tested at its home. |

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
| `protocol/test_recovery.py` and `protocol/test_forgotten_seats.py` | ledger | A start that never had its `ok` must again evict nobody, at priorities 1 and 5, and must leave the seat of a stream that a dip preempts. The test that gives the air back after a dip now has a follower, and the restored test covers the case with none. |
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
| `verify/mutants/catalogue.toml` | ledger and store | Five mutants follow the source, and plant the same mistakes. |
| `src/airfare_lab/chaos` and `src/airfare_lab/simulator` | sharing | Two new ranges of seeds draw crowds and far rivals. The seeds that tests use draw the same workloads, and senders revise only in the new runs. |
| `Makefile` and the mark `hungry` | lab | The same tests run. More of those in real time run side by side, and those that need whole cores run as before. |

## New tests

Most new tests were skimmed, and none was found that would pass with nothing running. Those that forbid something also demand an answer, a rate or a packet.
