# A GStreamer that was started again got an empty first segment

**Found by** a tester of the clients, with `playbin` and real relays.

**How it showed.** The player was turned away by a full mesh, and was started again 16 s later. Its first segment was an empty 200, so the film began 2 s in.

**Cause.** A `playbin` that asks again for a segment after 15 s gets nothing, since it would parse a second copy as the rest of the first. The origin did not notice that this was a new player.

**Fix.** It forgets the earlier requests when a `playbin` opens the title.

**Test.** `test_a_gstreamer_that_opens_the_title_anew_skips_no_segment`, in `tests/video/test_origin.py`.
