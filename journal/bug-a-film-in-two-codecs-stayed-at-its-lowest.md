# A film in two codecs stayed at its lowest rendition

**Found by** a tester of the fix for [a film in two sets](bug-a-film-in-two-sets-was-refused.md).

**How it showed.** A DASH film had a set in H.264 and one in HEVC. On an idle mesh, mpv and ffmpeg showed all of it in the lowest H.264 rendition.

**Cause.** The origin cut every set down to its lowest rendition, but it can step up only in the codec of the lowest of all, which was HEVC. The players picked the other set.

**Fix.** VLC, mpv and ffmpeg are not shown a set that only repeats the picture in another codec.

**Cost.** They must be able to decode the lowest rendition's codec. A second camera with no label, in another codec and at a lower rate, now hides the first from them.

**Still open.** A set in another codec stays if it has larger pictures, and all stay for a browser, which may lack a codec. A player with one track that picks such a set keeps to its lowest rendition. The cure is to choose within the codec of the segment that is asked for, which was not tried.

**Test.** `test_a_player_with_one_track_is_not_left_a_codec_in_which_it_cannot_step_up` in `tests/video/test_layouts.py`. Its case with larger pictures is expected to fail.
