# The known bugs of 2.0.0, and what became of them

Testers of `987dcbae` left a script for each find, and a survey of that commit numbered the older bugs K1 to K113. [The known issues](../docs/known-issues.md) describe the open ones, and [bugs/](bugs/README.md) each fix.
A fixed script exited with 0 after its fix, in one run. All but those of `stress` exited with 0 again at about `da542764`, two of them from adapted copies. One needed a second run, as the table of failures says. Those that send a cap now need a client that follows a 307.

| scripts and rows | verdict |
| --- | --- |
| `ledger`: `one_bad_disk_hides_a_panel`, `cp_restore_is_not_noticed`, `stop_with_asker_is_not_saved`, `followed_stream_is_abandoned` | fixed |
| `ledger/restart_on_an_unwritable_disk` | fixed, but not with one replica |
| `record`: `late_stop_is_forgotten_early`, `cap_undone_without_a_clock`, `active_on_a_one_way_link` | fixed |
| `record/unhealthy_after_a_long_outage` | fixed |
| `clients`: all 13 | fixed, but not `dead_sender_behind_nginx` for server-sent events |
| `stewards`: all 8; `core`: both | fixed. `fade_counted_twice` passed already |
| `stress`: `tiny_layer_crashes_steward`, `many_subscriptions` | fixed. The two sweeps pass with a client that follows a 307 |
| `routers`: `resting_player`, `upload_to_a_neighbour`, `not_forwarding` | fixed |
| `routers`: `own_classes`, `unlisted_neighbour` | fixed, but not for a mark with a class, or a busy neighbour |
| `gate`: all 11 | fixed. `stopped_relay_quarters_a_bystander` failed 1 run of 6, on overloaded cores, which is not traced |
| `video`: all 14; `origin`: all 5 | fixed. Another sender's stream can still take the second of a change of title |
| `operator`: all 6; `roof`: all 7 | fixed. A backup from 1.x is not noticed, but can no longer outvote an absent replica |
| `pages` 1 to 7 | fixed. The first was not seen in a browser |
| `pages` 8 to 12; packages that are reinstalled | fixed |
| the finds with no script about emulated neighbours in `doctor`, and a relay shown twice | not reached |
| K1, K2, K18, K43, K48, K71, K73, K75, K78, K95, K97, K104, K109 | fixed |
| K13, K14, K23, K25, K53, K83, K105, K106 | their tests or named seeds pass |
| K4, K5, K6, K7, K12, K16, K17, K20, K21, K36, K24, K44 to K47, K51, K56, K58, K60, K62, K77, K79, K86, K87, K103, K110 | fixed in part |
| K54 | the false `ok` is gone, but some repeats get 503 until there is room. Refusing those lost a confirmed start, and [admitting them](bugs/an-interrupted-start-was-never-answered.md) let unanswered starts evict others |
| K63 | changed, but no test shows it fixed |
| K26, K84 | fixed for homes with seven neighbours, and else worse than in 2.0: a home waits for any replica that may have the only good copy |
| K31 | open, and longer, for the same reason |
| K8, K9 | tried and failed |
| K50 | [impossible](what-a-router-cannot-know.md), for the first losses |
| K15 | not seen again, in two runs |
| K11 | impossible in part, and else open |
| K22, K27, K52, K57, K59, K64 | open, with no fix tried |
| K35, K38 to K42, K98 to K102 | gone with the old core |
| K49, K61, K69, K74, K76 | not bugs: abandonment is by design, ECMP gets a clear refusal, the brief defines capacity by groups, and encryption and logins would be features |
| K96 | a departure of the design from "decide locally", which breaks none of the listed promises |
| K3, K10, K19, K28 to K30, K32 to K34, K37, K55, K65 to K68, K70, K72, K80 to K82, K85, K88 to K94, K107, K108, K111 to K113 | not reached |

## What the fixes cost the evening

`airfare emulate` played three fresh evenings of 600 relays, alternately at `987dcbae` with stewards and at `26c5485d`, on 32 AMD EPYC cores. No promise was broken in any run.

| seeds 90101, 90102, 90103 | `987dcbae` | `26c5485d` |
| --- | --- | --- |
| picture | 0.981, 0.981, 0.982 | 0.980, 0.979, 0.981 |
| median start, s | 2.44, 2.18, 2.21 | 2.30, 2.20, 2.23 |
| slowest 1% of starts, s | 4.86, 3.80, 3.62 | 4.06, 3.91, 3.89 |
| a relay's processor, % | 0.75, 0.63, 0.61 | 0.66, 0.63, 0.65 |
| its control traffic, kbps | 5.5, 5.1, 5.2 | 5.6, 5.2, 5.9 |
| that of the busiest, kbps | 68, 78, 73 | 85, 86, 100 |
| switches of layer for each stream-minute | 1.78, 1.78, 2.06 | 1.99, 1.97, 2.22 |
| longest overload, s | 1.65, 1.80, 1.60 | 1.90, 1.50, 1.55 |

One cause of more switches has [since been found and fixed](bugs/a-new-conflict-cut-streams-to-their-base-layers.md).

The same was done at `23ea3071`, again with no promise broken. In the third pair the host withheld about 1,300 processor-seconds from each run.

| seeds 90201, 90202, 90203 | `987dcbae` | `23ea3071` |
| --- | --- | --- |
| picture | 0.983, 0.985, 0.978 | 0.984, 0.985, 0.974 |
| median start, s | 2.20, 2.23, 2.52 | 2.14, 2.16, 2.82 |
| slowest 1% of starts, s | 3.78, 3.82, 4.68 | 3.56, 3.81, 5.94 |
| a relay's processor, % | 0.69, 0.59, 0.84 | 0.68, 0.61, 0.86 |
| its control traffic, kbps | 4.9, 4.8, 5.5 | 5.3, 5.1, 5.5 |
| that of the busiest, kbps | 74, 63, 100 | 80, 68, 100 |
| syncs a minute at the busiest | 120, 112, 114 | 149, 138, 125 |
| switches of layer for each stream-minute | 1.90, 1.87, 1.91 | 1.96, 1.86, 1.87 |
| longest overload, s | 1.60, 1.70, 1.80 | 1.55, 1.70, 1.60 |

And again at `bd4a760f`, with no promise broken.

| seeds 90301, 90302, 90303 | `987dcbae` | `bd4a760f` |
| --- | --- | --- |
| picture | 0.9805, 0.9823, 0.9821 | 0.9805, 0.9816, 0.9821 |
| median start, s | 2.31, 2.29, 2.30 | 2.15, 2.29, 2.30 |
| slowest 1% of starts, s | 4.29, 3.92, 3.71 | 4.15, 3.85, 3.76 |
| a relay's processor, % | 0.71, 0.63, 0.58 | 0.66, 0.65, 0.61 |
| its control traffic, kbps | 5.4, 5.4, 4.8 | 5.7, 5.6, 5.1 |
| that of the busiest, kbps | 125, 85, 70 | 128, 87, 78 |
| syncs a minute at the busiest | 134, 128, 111 | 174, 158, 139 |
| switches of layer for each stream-minute | 1.84, 1.85, 1.93 | 1.86, 1.93, 1.97 |
| longest overload, s | 1.50, 1.70, 1.60 | 1.75, 1.45, 1.55 |

## Long checks at `f937bb44`

These ran once each on real processes, alternately with `987dcbae`, on 32 AMD EPYC cores.

| scenario | `987dcbae` | `f937bb44` |
| --- | --- | --- |
| 1,000 relays, seed 90411 | picture 0.960, no promise broken | 0.958, no promise broken |
| the evening with faults, seed 46 | 0.971, two starts unanswered after 10 s | 0.972, the same two |
| the evening with faults, seed 90413 | 0.968, one stall on a whole route | 0.970, no promise broken |
| the slowest 1% of recoveries in those two, s | 8.15, 7.96 | 5.85, 5.43 |

The two late starts come during a partition of 16 s. In the simulator they run within 3 s of its end, which fits the known wait for a rival that cannot be reached.

`make players` passes 58 of 66 cases, and so still exits with an error. Seven fail as they do from nginx: Shaka in the outage and live hls.js in the blackout, at each round trip, and live GStreamer in one blackout. Live VLC freezes for 2.5 s in the fade at 0.6 s, which looks like the known cut to the base layer.
`make upgrade-test` and `make deb-test` for amd64 pass. `make verify` fails 1 of 69 checks (`Outwaiting`, seed 935), which was put down to the model.

## Tests that failed on the way

| test | cause |
| --- | --- |
| one ceiling over a household's prefixes | It counted what a thread had read, and TCP hands over in bursts. The kernel counts now. |
| the seventeenth hop | Two dips of the product: [a lapsed loan](a-loan-that-lapsed.md), and a new household that could not borrow its own reservation. |
| unshaped speed within 5 s of a fault | Delayed acknowledgements while the reader was held up. The test's household acknowledges at once now. |
| the flood with a claimed capacity | It lost one base packet in a full run on a loaded machine. Throttles now hold for 2 s. Of 20 loaded runs since, none lost a packet, and in one the flood was too slow. |
| the script `cap_undone_without_a_clock` | On a loaded machine, its first cap had no `ok` for 60 s. That is not traced. It looks like the known wait of a home that crashes within 5 s of a replica's death. |
| `test_hostile` | A crash: the ratio of a tiny reading to a huge one was 0, and its logarithm was taken. Fixed. |
| `test_slow_relays` at 8 ms | K17, which is open. The gateway's steps take 0.4 to 0.6 s, and 0.75 s stalls its senders. 1 of 8 seeds did so before pools, and 2 of 8 after. Holding pools' messages back changed nothing. Its own seed passes by timing. |
| `test_bursts`, `test_close_calls` | They too pass by their seeds: 2 and 4 of 12 others are late. |
| the emulated valley's power cut | Once, with about 70 busy processes on 32 cores, streams resumed up to 4 s late. With priority, three runs took 5.8 s at most, against 10. Starvation is the likely cause. |
| seven tests of the gate and the Linux radio, under pauses of 300 ms or on starved cores | [Three causes](bugs/real-time-tests-on-a-busy-machine.md) were found in the tests themselves. They are about a fade between plain routers, a channel's first stream, its first moment, `why` and a flood, a fenced download, a film beside a download, and the valley. |

## Fresh chaos at `ef3bc49a`

Of 5,200 runs from seed 72000000, 17 were wrong and 3 late. None is traced. The unanswered starts, the stale rates in harsh air and the dips before a start look like known issues.
Seeds 72002872, 72003409, 72004097 and 72004307 pass at `7ae0cc0f`, which had a milder judge and other timing.

Since then, [72003374](bugs/a-dead-rivals-answer-cleared-a-start.md), [72004097](bugs/a-late-report-got-a-full-grace.md) and [72004307](bugs/a-guard-waited-for-a-remote-steward.md) have been fixed, and [72002872](bugs/a-radio-heard-through-a-partition.md) was a bug of the lab.
The four dips and 100061300003 are [traced and open](bugs/what-is-left-of-admission-and-overloads.md). So is [100061600489](bugs/a-preemption-on-half-a-fade.md), whose fix was undone.

| seed | mesh | first breach |
| --- | --- | --- |
| 72000282 | grid of 8, fair | answer at 40.15 s: the start of s4 had no answer for 101.1 s |
| 72000684 | clique of 5, harsh | stale at 97.86 s: s0 is active for 0.28 s too long on a broken path |
| 72002392 | grid of 6, bad disks | optimum at 623.47 s: utility is 0.0% of the optimum, in steady state since 35.74 s, 0.2 s before a start is answered |
| 72002613 | clique of 5, fair | optimum at 621.89 s: utility is 0.0% of the optimum, in steady state since 67.06 s, 0.8 s before a start is answered |
| 72002702 | grid of 9, wild clocks | answer at 59.00 s: the start of s2 had no answer for 107.1 s |
| 72002755 | dumbbell of 9, harsh | stale at 15.72 s: s0 is active for 0.28 s too long on a broken path |
| 72002872 | chain of 8, slow processors | preemption at 36.52 s: s1 was preempted, though it fits beside those that outrank it, at 0.703 |
| 72002970 | chain of 7, one-way loss | answer at 46.72 s: the start of s9 had no answer for 115.8 s |
| 72003374 | ring of 12, slow processors | squeezed at 8.57 s: s20 was admitted, and base layers load a group to 9.792 |
| 72003409 | dumbbell of 6, fair | recovery at 144.00 s: the start of s7 has no answer, though r runs and has a live neighbour |
| 72003821 | grid of 6, fair | answer at 32.07 s: the start of s1 had no answer for 87.8 s |
| 72003897 | tree of 6, harsh | stale at 31.60 s: s1 is active for 0.08 s too long on a broken path |
| 72004097 | clique of 5, bad disks | overload at 11.00 s: load up to 0.983 for 0.27 s in the group of u-q 0.36, e-t 0.30, u-t 0.21, u-z 0.10 |
| 72004111 | dumbbell of 11, fair | optimum at 66.04 s: utility is 0.0% of the optimum, in steady state since 24.00 s, 3.2 s before a start is answered |
| 72004129 | star of 4, one-way loss | answer at 53.00 s: the start of race26 had no answer for 98.2 s |
| 72004257 | grid of 8, fair | optimum at 51.23 s: utility is 89.7% of the optimum, in steady state since 13.00 s, 0.5 s before a start is answered |
| 72004307 | village of 10, harsh | overload at 35.44 s: load up to 0.969 for 0.56 s in the group of r-g 0.85, g-y 0.12 |
