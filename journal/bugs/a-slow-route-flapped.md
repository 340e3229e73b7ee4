# A whole route of 2.2 to 2.5 s flapped

**Found by** a tester of [the fix for stale rates](a-stale-rate-on-slow-hops.md), on real processes.

**How it showed.** Two streams on seven hops of 345 ms stalled 9 to 19 times in a minute, with no fault.

**Cause.** Such a pulse leaves its lease only about 0.5 s. But the relays on its way counted 180 ms for each hop upstream, took the lease for ample, and let pulses wait and go in one copy.

**Fix.** A relay takes the hops upstream to be as slow as the first. On a slow route it passes each pulse on at once, in all copies, and beats twice as often.

| stalls in four simulated minutes on seven hops | 320 ms, 3% loss | 335 to 355 ms, 5% | 280 to 380 ms, 5% |
| --- | --- | --- | --- |
| before | 5 | 36 | 41 |
| counting the slow hops | 0 | 15 | 13 |
| and beating twice as often | 0 | 5 | 4 |
| and passing every pulse on | 0 | 0 | 0 |

The tester's script had no stall at 345 ms, nor at 335 ms with 3% loss, in one run each.

**Cost.** Up to eight times the heartbeats, on routes of over 1.44 s whose hops take over 180 ms.

**What is left.** A route that is as slow by one hop alone, or by 16 hops of under 180 ms, does not get this help on its quicker hops.

**Test.** `test_a_stream_runs_on_along_the_slowest_route_that_is_admitted` in `tests/protocol/test_pulses.py`.

**Tried since.** [In one patch](../experiments/leases-for-both-directions.patch), the home asks a slow route's relays to hurry. On 16 lossy hops of 140 ms, four runs of nine still stalled within 4 s of the start, and a fifth began only after 26 s.
