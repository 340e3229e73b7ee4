# The sound is early after a long dropout in a `.ts` recording

**Found by** a tester of the fix for [sound that was out of step](bug-sound-out-of-step.md). It is older than that fix's last change.

**How it showed.** A recording's sound dropped out for 14 s while its picture went on. `airfare ladder` exited 0, with all later sound 14 s early, and none in the last 14 s.
The title was in step if the dropout lasted 9 s, if the source was an MP4 file, or if the picture dropped out too.

**The likely cause.** In MPEG-TS, ffmpeg closes a jump of over 10 s. The pass that makes the sound stereo reads only the sound, so it closes a gap that the picture does not have.

**It is open.** No fix has been tried. Raising `-dts_delta_threshold` in that pass alone would put the sound out of step where both drop out.

**The test.** `test_the_sound_stays_in_step_after_a_dropout_of_12_s[film.ts]` is an expected failure.
