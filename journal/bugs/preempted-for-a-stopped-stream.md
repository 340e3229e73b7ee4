# A stream that fitted was preempted for one that had already stopped

**Found by** chaos (seed 48200172), and shown on real relays by a tester of the sharing of airtime.

**How it showed.** On hops of 150 ms, the lowest rank stopped. Its link faded 0.3 s later, to a load of 92%. Another stream was preempted for 3 s, although the group was never overloaded.

**Cause.** The close reached the zone's contact first, so for a moment the flow had claims further on, and no lead. The steward took it for a running stream that could not be told to stop, and had another give way in its place.

**Fix.** The books already knew that the home had closed those claims. They now tell the allocator so. The flow's airtime still counts until its last claim has gone, but no stream gives way for it.

**Test.** `test_no_stream_gives_way_for_a_lower_rank_that_was_stopped_just_before_the_fade` in `tests/protocol/zones/test_needless_stops.py`.
