# Two gaps were each given the whole of one cable

**Found by** a tester of routed meshes, on real routers with babeld.

**How it showed.** Two relays lay behind one plain router, on a cable of 5 Mbps. Two streams of 3 Mbps were both `active`, and lost 14% of their base packets.

**The cause.** A wire was numbered by its pair of relays, and no two links of a wire conflicted. So several neighbours or tails on one switch were each given the whole cable too.

**The fix.** The cable is a limit that all of its links share. A tester of the operator's tools found the same with two stated sectors behind one cable. See [the-hop-that-the-packets-take.md](../the-hop-that-the-packets-take.md).

**The test.** `test_all_that_leaves_by_one_interface_shares_it_whatever_the_far_relays_have`.
