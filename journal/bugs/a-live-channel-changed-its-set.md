# A live channel in two codecs changed its set

This describes release 1.1. [The mechanism has since been replaced](../swapping-only-verified-segments.md), and its tests with it.

**Found by** a tester of the fix for [a film in two codecs](a-film-in-two-codecs-stayed-at-its-lowest.md), which caused it.

**How it showed.** The lowest renditions of an H.264 and an HEVC set had close rates, and the tester made a refresh change their order. VLC stopped for good, and ffmpeg decoded garbage.

**Cause.** The origin kept the set with the lowest rate, and picked it anew at each refresh.

**Fix.** Since [the fix for a second camera](a-second-camera-with-no-label.md), it keeps a set that does not depend on the rates ([which one](an-h264-ladder-was-dropped.md)). That now holds too if the manifest says that a player may switch to the other codec's. In the same case VLC plays on, and ffmpeg has no errors.

**Cost.** Such a title's base layer is that of this set, although the other codec's may be smaller.

**Still open.** The other codec's rendition counts as one of the title's only while its rate is above the lowest. The origin's HLS numbers the sound after the renditions, so the sound's number changes then. GStreamer, which is sent on to HLS, showed under half of its frames in such a run.
Leaving out other codecs only while a channel is live was considered, but would change the number at the end of every such event. The cure is to number sounds apart from renditions, which changes the URLs that players hold across an upgrade.

**Tests.** `test_a_live_manifest_keeps_its_set_when_another_codec_becomes_the_lowest` in `tests/video/test_other_sets.py`. `test_a_live_channels_sound_keeps_its_number_when_another_codec_becomes_the_lowest` beside it is expected to fail.
