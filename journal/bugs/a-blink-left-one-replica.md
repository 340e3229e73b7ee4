# A blink of one neighbour left a home with a single replica

**Found by** chaos, in two saved scenarios and seed 3220657.

**How it showed.** One of a home's two neighbours restarted or paused for a second. The other died just after its return. Caps and stops got no answer while that one stayed dead.

**The cause.** The home dropped the absent replica at once. Seating it again needed a commit on the other, which had died.

**The fix.** The second of two keeps its place for 3 s. A commit needs only one of them, so nothing waits for it.

**The cost.** A home that crashes in those 3 s must hear both, as a tester showed on real relays.

**The tests.** `start-is-answered-after-one-neighbour-loses-its-disk-and-the-other-dies` and `stop-is-answered-after-one-neighbour-pauses-and-the-other-dies` in `tests/lab/chaos/scenarios`, and that seed in `test_saved_runs.py`. All three were expected failures.
