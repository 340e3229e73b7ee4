# A village asked for its better copy before that was listed

**Found by** a tester, with a live channel from ffmpeg with `-tune zerolatency`.

**How it showed.** On an idle mesh, a villager got the lowest rendition of every segment.

**Cause.** Such a manifest lists a segment of the lowest rendition before the others'. The village asked for both copies at once, and kept the lowest, which the town sent, as its better one.

**Fix.** In DASH, the village asks for the better copy once the highest rendition that it wants lists the segment, or else one segment later.

**Cost.** The better copy of such a channel arrives up to a segment later. In HLS the village does not wait, since it would have to poll another playlist. Nobody has seen the bug there.

**Test.** `test_a_village_waits_for_a_better_copy_that_is_listed_after_the_lowest` in `tests/video/test_village.py`.
