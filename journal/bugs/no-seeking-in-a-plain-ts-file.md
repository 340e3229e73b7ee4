# A player cannot seek in a plain `.ts` recording

This describes release 1.1. [The mechanism has since been replaced](../swapping-only-verified-segments.md), and its tests with it.

**Found by** a tester of the fixes for the origin.

**How it showed.** Through an origin in front of nginx, mpv took a recording of 120 s for one of 7 s, and failed to start it at 90 s. It could seek in the same file straight from nginx, and in the same film as MP4 through the origin.

**The cause.** So that [a resumed download is not spliced](a-resume-is-spliced-across-titles.md), the origin sends a segment that it does not know whole, if such a player asks for a range with no end. It took any `.ts` file for a segment, however long.

**Fix.** No other rendition is now sent under the name of a `.ts` file that is listed as longer than 20 s. So a file whose timestamps span over 30 s cannot be spliced, and neither can one with no timestamps, such as an encrypted one. Their ranges are served.
A shorter clip can be sought once this screen has opened it from its beginning. A bound on the size was not used, since it would let large segments be spliced again.

**Cost.** A seek can cost the server two more requests. A clip of under about 35 s cannot be told from a segment, and so still goes whole, within 30 s of the origin's start, since release 1.0.0 may have run before it. That was also so for ten minutes after the origin had chosen renditions for a screen, until [it stopped choosing under a file's own name](a-closed-range-was-spliced.md).

**Tests.** In `tests/video/test_right_bytes.py`: `test_a_player_can_seek_in_a_long_recording_that_no_playlist_lists`, and the five after it. One of those is an expected failure, for a short clip just after the start: the same requests come from two players of which one resumes a segment, and need the other answer.
