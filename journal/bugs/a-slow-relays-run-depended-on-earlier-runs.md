# A slow relay's run depended on the runs before it

**Found by** a run of the protocol's tests.

**How it showed.** `test_a_flood_of_starts_across_a_slow_relay_stalls_none_of_the_streams_that_run` passed alone, with its last answer after 9.73 s. It failed after other tests, and took 10.4 s when run twice in one process.

**The cause.** A slow processor is charged for each call. The protocol's caches, and Python's own of abstract classes, outlive a simulated relay, and a hit saves calls, which shifts all later timing.

**The fix.** A processor that counts calls first empties the former, and does not count the filling of the latter. It also collects no garbage in a step, since Hypothesis leaves a callback there.

The flood also had no margin, since offers and permits, which finish starts, shared a step's time with the asks that make more work. Each now has a slice of its own.

| | runs with an answer after 10 s |
| --- | --- |
| at `7ae0cc0f` | 2 of 4 |
| new streams stay at their base layers beside an overworked relay too | 3 of 4 |
| later retransmissions to a starved relay | 2 of 8 |
| news of an admission waits 1.5 s | 2 of 8 |
| a whole slice of 32 offers in each step, which has no bound in time | 0 of 8 |
| 50 ms for offers | 1 of 16, with a mean of 9.4 s |
| **50 ms each for offers and permits** | 1 of 16, with a mean of 9.3 s |

**The cost.** A slow relay's step can be 50 ms longer for its offers, and as much for each zone's permits.

**Still open.** That flood keeps its relay busy for nearly all of the 10 s, so the margin is small.

**The test.** `test_a_run_that_counts_calls_does_not_depend_on_the_runs_before_it` in `tests/protocol/test_slow_relays.py`.
