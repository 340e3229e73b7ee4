# A joined recording with a clip of slides was refused

**Found by** a tester of the fix for [three kinds of recording](three-recordings-that-are-packed-out-of-step.md), which caused it.

**How it showed.** `airfare ladder` said that the timestamps of three joined `.ts` clips contradict each other. The second had a slide every 2 s. With a slide every 1 or 5 s, the picture could be 2 or 10 s out of step.

**Cause.** With B-frames, a picture is decoded at least two pictures before it is shown. The clip was placed by its first decoding time, and so seemed to overlap the one before. A slide that was shown over 10 s after its decoding passed for damaged.

**Fix.** A joined clip whose first picture is decoded over 1.5 s early begins when that is shown. A picture may be held back for 16 times its duration.

**Test.** `test_joined_clips_stay_in_step_although_one_is_of_slides` in `tests/video/test_timeline.py`.
