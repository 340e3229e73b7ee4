# A village's origin came up, and ended the video of those who were watching

**Found by** a tester of the clients, with ffmpeg, GStreamer and real relays.

**How it showed.** Three homes watched a channel from the town, and filled the path. The village's origin started, and all three players exited within seconds. On a wider path they played on, but GStreamer jumped back 8 to 10 s.

**Cause.** The town redirected their next refresh to the village. The village's own stream was refused, since those viewers' streams filled the path, so it answered 503. GStreamer also loses its place when its segments change their host.

**Fix.** The town no longer redirects the playlist of a track for a screen that is watching that title there.

**Cost.** Those viewers keep a stream each until they open the channel again, and the village's stream may have no room until then.

**Test.** `test_a_player_that_is_watching_from_the_town_stays_there_when_the_village_is_up`, in `tests/video/test_village.py`.

**What is left.** The same happens the other way when an event ends, since a village serves only what is live. GStreamer then loses the last 10 s, and hangs. No fix has been tried (`test_a_player_that_is_watching_from_the_village_stays_there_when_the_event_ends`, an expected failure).
