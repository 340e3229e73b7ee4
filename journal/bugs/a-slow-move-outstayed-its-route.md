# A move on slow hops outstayed its route, or stalled for nothing

**Found by** `airfare chaos --seed 100000303313`, and a reviewer of the first bound on a move.

**How it showed.** On six hops of 400 ms, a stream was `active` on its old path 11 s after its route had changed. From hops of 350 ms, a move to a route beside a dead relay stalled for 3.5 s or more.

**The cause.** The bound of 9 s counted from when the home heard of the change, and that news can take 3 s on such hops. A move that was reserved, and waited for the old path to hear of it, had no bound.
And a move asked at its rank only after a time that grew with the hops, so the 9 s ran out first.

**The fix.** One deadline covers every move: 9.5 s from the earliest time at which the route may have changed. A move asks at its rank halfway to its deadline.

**The cost.** On over eight hops, or on hops of over 190 ms, a move has up to 2.2 s less to find room (more on slower hops still), and asks at its rank sooner.

**Not a bug.** Another reviewer suspected that an overdue move counts twice, and so preempts needlessly. A steward counts a stream's two paths once, and a test now shows it.

**The tests.** The last three in `tests/protocol/test_changed_routes.py`. The chaos seed shows the bug at `5fc688cd`, and has missed it since by a change of timing.
