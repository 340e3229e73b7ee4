# A gap was given the capacity of an unused direct link

**Found by** a tester of routed meshes, on real routers with babeld.

**How it showed.** Two relays had a direct link of 10 Mbps, but the route went through a plain router at 2 Mbps. A start of 3 Mbps was admitted, and lost up to half of its base packets.

**The cause.** The survey dropped a gap whose relay was also a direct neighbour.

**The fix.** A gap is one of the ways to that neighbour, and the survey gives the one in use. A stream waits for that survey. See [the-hop-that-the-packets-take.md](../the-hop-that-the-packets-take.md).

**The test.** `test_a_route_through_a_plain_router_is_not_given_the_capacity_of_an_unused_direct_link`.
