# A plan that takes over 1.05 s restarts its relay again and again

**Found by** the survey of `60a44b9`, which listed it as already known. Who first saw it is not recorded.

**How it showed.** A relay whose plans take 1.2 s started afresh 11 times in 30 s, and its streams stalled each time.

**Cause.** The arithmetic of one plan is one step, in which no heartbeat is sent. The relay took that for a pause, as its neighbours do.

**Fix.** The relay times its own steps, and carries on after one of up to 2.1 s. Its neighbours have broken its paths by then, but they keep its airtime for 3 s, so to them it is like a short loss of datagrams.

**Still open.** The streams still stall at such a plan, though [no longer all of them for good](long-plans-stalled-every-stream-for-good.md). A fix must cut the plan into slices, over tables that may change in between, and that was not built.
It would not be enough to keep the relay heard meanwhile. A fade just after a plan has begun is cut only by the next, 2.4 s later, so its senders would keep a stale rate beyond the promised 2 s. The stall ends that sooner.
A plan for 800 streams took up to 0.5 s with a ninth of a server's core.

**Tried.** Keeping the longest turns through the restart does not end the loop. With neighbours that wait 1.2 s longer for a relay that is behind, there were 80 stalls, and that wait would put a real stall beyond 3 s.

**Tests.** The last two in `tests/protocol/test_slow_relays.py`, of which the second is expected to fail.
