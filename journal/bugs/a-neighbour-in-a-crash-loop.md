# A neighbour in a crash loop keeps a stream from resuming

**Found by** a tester of the core, on real processes. It is open.

**How it showed.** A relay that was on no route, and only overheard, crashed about twice a second. A stream beside it stalled in a fade, and resumed 14 to 21 s after its route was whole again, in 2 runs of 3.

**Cause,** as traced in the simulator. To reserve again, the stream's link needs a round, and a round's read waits for every neighbour that is alive.
A new run of the neighbour answers a poll at once, which shows that it is alive. But that answer counts as a read only once the neighbour has verified us, and so has noted that we are busy. That takes another round trip, and it crashes first.
So it is never dead, and never read. Its advertisement is not what is missing: it shows as idle throughout.

With hops of 150 ms, the stream stays stalled for as long as the loop lasts if each life is 0.3 s or less, and resumes about 0.5 s after its end. Lives of 0.45 s, or hops of 20 ms, cost at most 1 s.
At systemd's pace of a restart in 2 s, with lives of 0.2 s, it resumed after 6 s.

**No fix was tried.** Counting the first answer as a read is unsafe, since the neighbour may then turn busy without sending us its advertisement.
The likely cure is to count a neighbour as silent until one of its runs has verified us. That changes when every restarted relay counts as alive.

**Tests.** `tests/protocol/test_a_neighbour_that_keeps_crashing.py` has the expected failure, and the bound that does hold.
