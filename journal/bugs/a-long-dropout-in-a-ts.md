# The sound is early after a long dropout in a `.ts` recording

**Found by** a tester of the fix for [sound that was out of step](sound-out-of-step.md). It is older than that fix's last change.

**How it showed.** A recording's sound dropped out for 14 s while its picture went on. `airfare ladder` exited 0, with all later sound 14 s early, and none in the last 14 s.
The title was in step if the dropout lasted 9 s, if the source was an MP4 file, or if the picture dropped out too.

**Cause.** In MPEG-TS, MPEG-PS and Ogg, ffmpeg closes any jump backwards, and one forwards of over 10 s, for each track alone. So the same happened after a dropout of the picture,
after dropouts of both that differed in length, after a splice (by 0.7 s), and after one damaged timestamp (by 2.9 s).

**Fix.** `packager/timeline.py` lists the packets in the file's order, and finds the runs whose timestamps follow each other. A gap that the other track goes on through is kept.
Any other jump is closed, and the other track takes the same shift when it gets there. ffmpeg then reads the file with those timestamps, and closes nothing itself. A file with no jump is read as before.

**What failed.** A corrected copy of the file in MPEG-TS was out by 0.3 s where two runs overlapped, since ffmpeg closed that overlap in turn. Listing the packets by copying them failed for a track that begins over 5 s late.

**Cost.** Such a file is read once more, which took about 5 s for each hour. Titles that were made from recordings with jumps must be made again.

**Tests.** `test_the_sound_stays_in_step_after_a_dropout_of_12_s[film.ts]` in `tests/video/test_encode.py`, and `tests/video/test_timeline.py`.

**A tester of this fix** found three mistakes in it, which that file shows too. After a clip with no sound, the picture took the shift of the sound's long-ended run, and went back in time.
A jump of one track alone was closed up to the other's place in the file, which is ahead. And a long still at the beginning was doubled.
