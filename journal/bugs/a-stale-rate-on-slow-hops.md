# A stale rate on slow hops

**Found by** a reviewer of the checkers, in simulation, once the audit stopped excusing `stale` on hops of over 180 ms. **Open.**

These are the times for which a stream stays `active` after the last relay of its path has crashed, with no loss. The limit is 3 s.

| hops | 1 | 1 | 3 | 5 | 7 | 7 | 7 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| ms a hop | 600 | 900 | 400 | 400 | 200 | 250 | 400 |
| active for, s | 4.0 | 5.9 | 3.3 | 4.2 | under 3 | 3.2 | 5.0 |

On real processes, `make outside SEED=1 ARGS=harsh-air` had three stalls that were up to 0.24 s late, on hops of 300 ms with 20% loss. That was one run, on busy cores.

**Likely cause.** The time allowed for a neighbour's silence, and the home's lease, both grow with the measured delay. On one hop of 600 ms the news itself needs only 0.6 s.

**The fix that was proposed,** and not tried: bound the timeouts by 3 s less the route's delay, and refuse or stall every route of over 1.44 s, however few its hops.

**Test.** `test_a_break_is_reported_within_3_s_on_slow_hops` in `tests/protocol/test_breaks.py` is an expected failure.
