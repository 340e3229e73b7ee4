# A film waited for all of its subtitles

**Found by** a tester of the fix for [lost subtitles](vlc-lost-the-subtitles.md).

**How it showed.** With 30 languages behind a slow server, the master playlist took 22 s, and GStreamer gave up. If one subtitle playlist stalled, no player that is given one track showed anything.

**Cause.** The origin read each subtitle playlist in turn, with no bound, to see whether it could serve it.

**Fix.** It reads them all at once, and leaves out those that have not come within 3 s. [A later fix](many-subtitles-were-left-out.md) reads six at a time.

**Cost.** Such a player lacks those languages until it opens the film again, and has only a film's first 64.

**Test.** `test_subtitles_are_read_together_and_one_that_stalls_does_not_hold_up_the_film` in `tests/video/test_right_bytes.py`.
