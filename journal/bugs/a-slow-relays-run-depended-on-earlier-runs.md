# A slow relay's run depended on the runs before it

**Found by** a run of the protocol's tests.

**How it showed.** `test_a_flood_of_starts_across_a_slow_relay_stalls_none_of_the_streams_that_run` passed alone, with its last answer after 9.73 s. It failed after other tests, and took 10.4 s when run twice in one process.

**The cause.** A slow processor is charged for each call. The protocol's caches outlive a simulated relay, and a hit saves calls, which shifts all later timing.

**The fix.** A processor that counts calls first empties those caches, as a new process has them.

**Still open.** That flood keeps its relay busy for the whole 10 s, so the test has no margin. Of seeds 1 to 4, one takes over 10 s, and two did at `7ae0cc0f`.
Keeping new streams at their base layers beside an overworked relay too was tried, and made three late.

**The test.** `test_a_run_that_counts_calls_does_not_depend_on_the_runs_before_it` in `tests/protocol/test_slow_relays.py`.
