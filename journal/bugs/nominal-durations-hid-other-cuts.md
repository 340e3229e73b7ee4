# In DASH with no timeline, renditions that were cut differently passed for aligned

This describes release 1.1. [The mechanism has since been replaced](../swapping-only-verified-segments.md), and its tests with it.

**Found by** a tester of [the check that renditions line up](renditions-that-do-not-line-up.md).

**How it showed.** Two renditions had key frames every 3 s and every 2 s, and ffmpeg packed them with `-use_timeline 0`, `-use_template 0` or `-single_file 1`.
The server-chosen URL answered 200. The picture jumped back at a change of rendition, and the film could end at 16 of 24 s.

**The cause.** Such a manifest states one nominal duration for all segments, and the origin compared those.

**The fix.** For such a film the origin reads timestamps from the segments. If the second or the middle ones begin at different moments, the server-chosen URL answers 501.
Samples miss a single late key frame, and so would a count of the segments. So each segment also stands in for the lowest rendition's only if both begin and end together.

**The cost.** The origin reads the first 32 kB of four segments to open such a film, and of two more for each segment above the lowest rendition. The reads go side by side, and their results are kept for later viewers.
Where one of two timestamps cannot be read, the viewer gets the lowest rendition's segment.

**What is left.** A live channel with a template and no timeline is still judged by its manifest. The first version of the fix checked its segments too, and was withdrawn:
the end of the newest segment shows only in the next one, which is not listed yet. So a higher segment would pass, its successor would come from the lowest rendition,
and a viewer who had never changed rendition would see a jump. To ask for the next one early could leave a 404 in a server's cache.
`test_a_live_channel_with_no_timeline_gets_501_if_its_renditions_are_cut_differently` is expected to fail.

**The tests.** `tests/video/test_nominal_cuts.py`.
