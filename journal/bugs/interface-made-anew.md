# An interface that was made anew ended streams, or stayed deaf

**Found by** the survey of `60a44b9`.

**How it showed.** After a driver was reloaded, a relay took streams to end at itself. After an MTU under 1,280 bytes, it heard no more beacons.

**The cause.** A route through an interface with an unknown index looked like one to a LAN. A low MTU makes the kernel drop the interface's multicast memberships.

**The fix.** Such a route is checked by its interface's name, and routes are read again when an index changes. An interface that has heard no beacon for 3 s joins the group again. Joining only when the MTU was seen to change missed a change that was undone between two readings.

**The test.** `test_a_route_through_an_interface_that_was_made_anew_still_leads_to_the_neighbour` and `test_neighbours_are_heard_again_after_the_mtu_was_too_low_for_ipv6` in `tests/radio/linux/test_radio.py`.
