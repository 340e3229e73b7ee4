# After a power cut, a viewer got 503 and could lose its place

**Found by** a tester of the clients, on real processes.

**How it showed.** The origin started before its relay had caught up. The viewer's own old stream got it refused, and a newcomer could take its place.

**Cause.** The origin took an empty partial listing for the end of its start-up.

**Fix.** Viewers wait for a whole listing, or for 30 s after a partial one.

**Test.** `test_a_viewer_waits_for_a_whole_listing_when_its_origin_starts_before_its_relay_has_caught_up`.
