# GStreamer died at a live manifest's refresh

This describes release 1.1. [The mechanism has since been replaced](../swapping-only-verified-segments.md), and its tests with it.

**Found by** a tester of the fix for [GStreamer being held to an old decision](gstreamer-was-held-to-an-old-decision.md), which caused it.

**How it showed.** The video's server answered one 503 while GStreamer opened a live DASH channel. It played for 16 s, and then ended with "Could not update playlist".

**Cause.** The origin could not choose renditions at that moment, so GStreamer got DASH. Its refresh passed for a new player's request, and was sent on to HLS, which its DASH reader cannot parse.

**Fix.** Before GStreamer gets live DASH, it is redirected to a URL with the mark `airfare-as-dash`, which is never sent on to HLS. The redirect is permanent, since GStreamer refreshes from the new URL only then. The origin keeps nothing, so this outlasts a restart.
In the same case `playbin` now shows 783 frames of 800.

**Cost.** Such a player takes one more round trip to start.

**Test.** `test_gstreamer_that_was_given_live_dash_gets_dash_at_its_refresh_even_after_a_restart` in `tests/video/test_gstreamer.py`.
