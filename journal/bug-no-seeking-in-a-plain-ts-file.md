# A player cannot seek in a plain `.ts` recording

**Found by** a tester of the fixes for the origin.

**How it showed.** Through an origin in front of nginx, mpv took a recording of 120 s for one of 7 s, and failed to start it at 90 s. It could seek in the same file straight from nginx, and in the same film as MP4 through the origin.

**The cause.** So that [a resumed download is not spliced](bug-a-resume-is-spliced-across-titles.md), the origin sends a segment that it does not know whole, if such a player asks for a range with no end. It takes any `.ts` file for a segment, however long.

**It is open.** No fix has been tried. A bound on the size would let large segments be spliced again.

**The test.** `test_a_player_can_seek_in_a_long_recording_that_no_playlist_lists[recording.ts]` is an expected failure.
