# Three kinds of recording were packed out of step

**Found by** a tester of the fix for [a long dropout in a recording](a-long-dropout-in-a-ts.md).

**How it showed.** `airfare ladder` exited 0 for each of these `.ts` files, which have a flash and a beep at one moment.

| The recording | Both belong at | The flash was at | The beep was at |
|---|---|---|---|
| The sound's clock steps back by 0.15 s in the last 2 s. | 16 s | 16.0 s | 17.3 s |
| A clip of 8 s with only sound lies between two others. | 29 s | 21.1 s | 29.1 s |
| The second of two joined clips begins with a still of 15 s. | 23 s | 33.0 s | 33.0 s |

**Cause.** `packager/timeline.py` decides where each run of timestamps goes, and made three mistakes.

1. It took any jump within 2 s of the other track's end for the beginning of a new clip, and waited for that end.
2. It gave the picture the clock of the sound that had come last, although that sound's clip was over.
3. It placed a clip by the time at which its first picture is decoded. With B-frames, a still is decoded as long before it is shown as it lasts.

**Fix.** A jump begins a clip only if the other track ends there or jumps too. A run does not join one that has ended if it begins well before that end, or nearer to the next one. A clip begins when its first picture is shown.
Afterwards the result is checked. If a long run lies over an earlier one, or the two tracks have one clock and have been moved over 2 s apart, the recording is refused, and the error says where.

**Found on the way,** by packing random joins of two to four clips with stills, dropouts, missing tracks and other clocks. After a clip with only sound, a return to another clock could make a title of 25 hours.
And in any joined recording with B-frames, a still of over 10 s showed the picture that follows it. Both are fixed.

**Cost.** Of 236 such joins, 74 were out of step before. Now none is, 4 are refused, and 3 are in step but a few seconds too long. Of 1,200 ordinary recordings with losses, flipped bits or a splice, one is refused, whose picture was 2.6 s late before.
The check is no proof: when clips' clocks meet by chance, a file's timestamps may fit a wrong reading as well as the right one.
A gap of under 10 s between two clips' clocks is kept, as ffmpeg keeps it, since it cannot be told from a loss of signal.

**Tests.** `test_a_step_back_of_the_sounds_clock_just_before_the_end_shifts_nothing` in `tests/video/test_timeline.py`, and all those after it.
