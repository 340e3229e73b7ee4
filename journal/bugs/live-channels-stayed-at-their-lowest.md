# ffmpeg, mpv and villages stayed at the lowest rendition of ordinary live channels

This describes release 1.1. [The mechanism has since been replaced](../swapping-only-verified-segments.md), and its tests with it.

**Found by** a tester of the fixes for [a live manifest's tracks](a-live-manifest-changed-its-tracks.md) and for [open GOPs](open-gops-were-garbled.md), which caused it.

**How it showed.** On an idle mesh, ffmpeg and mpv got only the lowest rendition of a live DASH channel in WebM, in two codecs, or in HEVC as x265 makes it by default. In a village, every player of such an HEVC channel did.

**Cause.** They were given one track, although the origin could never choose in it. A village did not look for open GOPs, and the town then sent it only the lowest.

**Fix.** ffmpeg and mpv get all the tracks if the channel's encoding rules out a choice: WebM, encryption, byte ranges, unlike codecs or open GOPs. A restarted origin finds the same, so their number of tracks holds. A village looks for open GOPs as the town does.

**Cost.** A village reads 32 kB of each rendition that it checks, once a minute.
ffmpeg takes the largest track and never steps down, so it freezes on such a channel if the link is thin. A tester of this fix got 10 s of picture in 45 s (`test_ffmpeg_is_not_left_to_take_the_largest_picture_of_a_channel_with_open_gops`).
The two other courses were both tried: choosing garbles frames, and one track stays the lowest on any link.

**Still open.** An odd cut may pass or last, and one manifest does not show which. So ffmpeg and mpv keep to the lowest rendition of a channel whose cuts always differ (`test_ffmpeg_has_all_tracks_of_a_channel_whose_renditions_are_never_cut_alike`).
They do so too if the encoding cannot be read when they begin, as in a channel's first seconds. A restarted origin then gives them all the tracks, and they decode garbage (`test_ffmpeg_keeps_its_number_of_tracks_after_a_restart_although_the_gops_could_not_be_read`).
x265 with `-tune zerolatency` counts as open, although no frame refers back across its key frames. The origin reads only a segment's first picture, so it leaves such a title to the player.

**Tests.** `test_ffmpeg_always_has_all_tracks_of_a_channel_whose_encoding_leaves_no_choice` and `test_a_village_leaves_a_channel_with_open_gops_to_the_player` in `tests/video/test_open_gops.py`.
