# A change of rendition garbled a title with open GOPs

This describes release 1.1. [The mechanism has since been replaced](../swapping-only-verified-segments.md), and its tests with it.

**Found by** a tester, with HEVC as x265 encodes it by default.

**How it showed.** At each change of rendition up to four frames were lost or wrong. H.264 with `open-gop=1` had one or two.

**Cause.** In an open GOP, a segment's first frames refer to the segment before. The origin compared the renditions' cuts and codecs, but never asked whether a segment stands alone.

**Fix.** It reads the beginning of one segment of each rendition: a film's second, or once a minute a channel's last but one. A rendition whose first picture there is not an IDR (or in HEVC a BLA) is never chosen.
If that leaves only the lowest, or is the lowest, the server-chosen URL answers 501, and the player chooses from the ordinary manifest.

**Cost.** The first opening of a title takes two more short reads. They are left out with `--other-bitrates`, since each would start a transcoding, so such a server is trusted to make closed GOPs. With open GOPs, VLC, mpv and ffmpeg are no longer steered, and a village fetches each rendition that its players ask for.

**What is left.** One segment speaks for all, and one that cannot be read counts as closed until it can. A title that has open GOPs only elsewhere is still garbled there. Reading every segment before the one ahead of it is sent would cure that, for one more read each.
`test_a_title_whose_gops_are_open_only_later_is_left_to_the_player_too` is expected to fail.

**Tests.** `tests/video/test_open_gops.py`.
