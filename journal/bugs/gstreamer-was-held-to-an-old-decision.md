# GStreamer was held to an earlier player's decision

This describes release 1.1. [The mechanism has since been replaced](../swapping-only-verified-segments.md), and its tests with it.

**Found by** a tester of the fix for [a live manifest that changed its tracks](a-live-manifest-changed-its-tracks.md).

**How it showed.** One key frame of a live DASH event came late. GStreamer, having looked in while it was live, got 501 for its recording. Having once tried a channel during the odd cut, it showed nothing after the cut had passed.

**Cause.** The origin keeps its first decision on a live manifest's tracks for as long as it knows the viewer. For GStreamer, that decision also says whether it is sent on to HLS.

**Fix.** For GStreamer the origin decides anew each time, and keeps nothing. Other players keep the decision even once the event has ended, since their last refresh must have the same tracks.

**Still open.** While the odd cut is listed, GStreamer is given the live DASH manifest, and shows no picture, as before. `test_gstreamer_is_given_no_live_timeline_to_lose_its_place_in[odd]` is expected to fail. It shows that GStreamer is given that manifest, and does not run the player.
It gets the right manifest, and fails because it loses its place in a live timeline. Sending it on to HLS regardless is what gave the 501 above.

**Test.** `test_gstreamer_is_sent_to_hls_by_a_channels_present_cuts` in `tests/video/test_layouts.py`.
