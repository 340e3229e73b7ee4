# A detour with no room costs a stream its air

**Found by** a tester of the protocol on real processes.

**How it shows.** A link is down for 5.5 s. Routing offers its stream a detour of 2 Mbps, where it is preempted. A start takes the stream's air on the old route, 3 s after it stalled, and the stream stays preempted when the link is back.

**The cause.** The home closed the old path as soon as the stream had any route. Guards beyond the break gave up their seats as soon as they saw it on another route, whether it ran there or not.

**The fix.** Both now wait until the stream runs. A flow's state says whether its sender is on that path (`FlowState.sending`), so guards no longer compare routes.
That mends a second fault too: the comparison missed a detour with more hops than the old path, so the stream had two seats in one group for 10.5 s, and a start that fitted waited for that long.
A reservation on the new path would not do as a sign, since the first hops reserve before they hear that a later one has no room.

At first this made starts beside a restarted relay wait 5 s longer: the relay did not say that its streams were back while an old path stood there with no route. It now goes by the stream's later path.
Chaos runs 70006752 and 70007006 showed the same fault: a recovered stream that nobody followed waited for its own old path, and stalled for 11 s. Both are in `tests/lab/chaos/trials`.

**The tests** are the first three, and the one for a restarted relay, in `tests/protocol/test_changed_routes.py`.

**What it cost.** A byte in each flow's state, and one more update when a stream resumes. The old route's air is kept from starts for up to 10.5 s. Only one old path is kept: the one that the stream left first.
