# A camera had no grant for up to 5 s after its LAN came back

**Found by** a tester of the fixes for real rooftops.

**How it showed.** After `ip link set lan1 down` and `up`, base packets lost their marks and the top layer passed a cap, for up to 3.8 s.

**The cause.** A sender with no route was taken to be on the rooftop itself, and was looked up again only every 5 s.

**The fix.** A sender with no route keeps its last interface. Senders are also looked up whenever the kernel reports a change of routes, at most ten times a second. That serves a gateway, where the route moves to the uplink meanwhile.

**The tests.** `test_a_camera_has_its_grant_as_soon_as_its_lan_is_up_again` and `test_the_rules_follow_a_cameras_route_without_waiting_for_their_check`.
