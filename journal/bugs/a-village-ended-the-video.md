# A village's origin came up, and ended the video of those who were watching

This describes release 1.1. [The mechanism has since been replaced](../swapping-only-verified-segments.md), and its tests with it.

**Found by** a tester of the clients, with ffmpeg, GStreamer and real relays.

**How it showed.** Three homes watched a channel from the town, and filled the path. The village's origin started, and all three players exited within seconds. On a wider path they played on, but GStreamer jumped back 8 to 10 s.

**Cause.** The town redirected their next refresh to the village. The village's own stream was refused, since those viewers' streams filled the path, so it answered 503. GStreamer also loses its place when its segments change their host.

**What was tried, and undone.** The town kept every player that was watching there. Those three then played on. But a tester showed that their streams kept the village's out for as long as they watched, so that every newcomer got 503.
On a wider path, a later fade preempted the village's stream, as the youngest, and froze all its viewers. That is worse than the bug, which ends a few viewers once, and lets them open the channel again.
A fix would have to release a viewer's stream as it redirects that viewer, and have the village hold its requests meanwhile.

**Test.** `test_a_player_that_is_watching_from_the_town_is_not_sent_to_a_village_with_no_stream`, in `tests/video/test_village.py`, is an expected failure.

**The end of an event.** The same happens the other way when an event ends, since a village serves only what is live. GStreamer then loses the last 10 s, and hangs. No fix has been tried (`test_a_player_that_is_watching_from_the_village_stays_there_when_the_event_ends`, an expected failure).
