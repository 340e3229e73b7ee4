# The picture was late after a long still

**Found by** the author of [the fix for dropouts](a-long-dropout-in-a-ts.md), writing a test for it.

**How it showed.** An MP4 film with a variable frame rate began with a still of 15 s. `airfare ladder` exited 0, with the later picture 12 s behind its sound.

**Cause.** With B-frames, the frames after a gap are decoded that long before they are shown, and ffmpeg's DASH muxer then gives their segments wrong times.

**Fix.** A film with over 0.5 s between two frames is encoded without B-frames. A constant frame rate was not chosen, since ffmpeg must guess it for such a film.

**Cost.** Such a film's lowest rendition is encoded twice, and all compress somewhat less well.

**Test.** `test_the_picture_stays_in_step_after_a_long_still_in_an_mp4_file` in `tests/video/test_timeline.py`.
