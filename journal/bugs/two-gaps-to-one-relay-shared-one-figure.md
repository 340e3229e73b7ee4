# Two gaps to one relay shared one figure

**Found by** a tester of the fixes for gaps, on real routers.

**How it showed.** One relay reached another by two gaps, on different interfaces. A start of 3 Mbps was admitted on a first hop of 2, and lost 55% of its base packets.

**The cause.** The allocator knows one link for each pair of relays, and that had the first hop of whichever stream had last been asked about.

**The fix.** While streams leave by one gap, a stream that would take another is refused as `multipath`. The same tester's six regressions are in [the design's page](../the-hop-that-the-packets-take.md).

**The test.** `test_a_start_by_a_slow_gap_is_refused_if_it_would_preempt_a_stream_on_another_way_to_that_relay`.
