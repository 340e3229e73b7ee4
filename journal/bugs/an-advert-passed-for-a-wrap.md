# A spliced advert made a title of 25 hours

**Found by** a tester of the fix for [a long dropout in a recording](a-long-dropout-in-a-ts.md).

**How it showed.** A recording of 47 s had a programme whose clock was at 3,600 s, an advert at 0, and the programme again. `airfare ladder` exited 0, with the rest of the picture at 91,890 s and its sound at 2,411 s.

**Cause.** ffmpeg adds the clock's whole range, 26.5 hours, to times that lie over a minute before the file's start. The jump back to the programme then looks like a wrap, which ffmpeg closes even with `-copyts`. So it was closed twice.

**Fix.** A file with such a jump is read with its timestamps halved, so that no jump is near the clock's range. The filter that steadies them first doubles them again. Other files are read as before.

**Cost.** In such a file a timestamp may be out by one tick, which is 11 microseconds.

**Test.** `test_an_advert_on_an_earlier_clock_is_not_taken_for_a_wrap` in `tests/video/test_timeline.py`.
