# A gap was booked on the far relay's channel, and a start evicted a stream

**Found by** a tester of routed meshes, on real routers with babeld.

**How it showed.** One radio on channel 149 reached a relay and a plain router, whose onward link was on 36. A second stream of 3 Mbps on 5 was admitted, and the older one stayed preempted.

**The cause.** A gap took the lower of its two relays' channels, as a direct link does.

**The fix.** A gap has the channel of the interface that it leaves by. See [the-hop-that-the-packets-take.md](../the-hop-that-the-packets-take.md).

**The test.** `test_all_that_leaves_by_one_interface_shares_it_whatever_the_far_relays_have`.
