# A film in two codecs stayed at its lowest rendition

This describes release 1.1. [The mechanism has since been replaced](../swapping-only-verified-segments.md), and its tests with it.

**Found by** a tester of the fix for [a film in two sets](a-film-in-two-sets-was-refused.md).

**How it showed.** A DASH film had a set in H.264 and one in HEVC. On an idle mesh, mpv and ffmpeg showed all of it in the lowest H.264 rendition.

**Cause.** The origin cut every set down to its lowest rendition, but it can step up only in the codec of the lowest of all, which was HEVC. The players picked the other set.

**Fix.** VLC, mpv and ffmpeg are not shown a set that only repeats the picture in another codec.

**Cost.** They must be able to decode [the codec of the smallest picture](an-h264-ladder-was-dropped.md). They do not get larger pictures that only another codec has.

**Still open.** All sets stay for a browser, which may lack a codec. A far or village browser has one track in each, and keeps to the lowest if it picks another codec. That costs picture, and gives no wrong bytes.
Choosing within each codec would need a ladder for each, and a village would fetch each one's copies. That was not built, and `test_a_far_browser_steps_up_in_whichever_codec_it_picks[hvc1]` is expected to fail.

**Test.** `test_a_player_with_one_track_is_not_left_a_codec_in_which_it_cannot_step_up` in `tests/video/test_layouts.py`.
