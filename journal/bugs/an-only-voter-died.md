# A home whose only voter dies saves nothing

**Found by** chaos run 70006364. It is open.

**How it showed.** A home had two neighbours. One had a full disk for 15 s, and the other died for six minutes just before that disk was mended. The home answered no start, cap or stop until the dead one was back.

**Cause.** The neighbour with the full disk had been dropped from the voters. Adding it again takes a commit on the only voter, which was dead.

**Why it is not fixed.** Suppose that the home added it without that consent, confirmed a stop there, and then came back with an old disk. That disk names only the first voter, which knows nothing of the stop, so the stream would run again.
One old disk must never undo a change, so the home waits. It names the voter in `missing_voters`, and `--trust-disk` ends the wait.

**Test.** `test_a_home_saves_with_its_live_neighbour_although_its_only_voter_died_before_that_one_could_vote`, in `tests/lab/chaos/test_past_failures.py`, is an expected failure.
