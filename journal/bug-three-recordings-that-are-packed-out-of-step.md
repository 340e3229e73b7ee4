# Three kinds of recording are packed out of step

**Found by** a tester of the fix for [a long dropout in a recording](bug-a-long-dropout-in-a-ts.md).

**How it shows.** `airfare ladder` exits 0 for each of these `.ts` files, which have a flash and a beep at one moment.

| The recording | Both belong at | The flash is at | The beep is at |
|---|---|---|---|
| The sound's clock steps back by 0.15 s in the last 2 s. | 16 s | 16.0 s | 17.3 s |
| A clip of 8 s with only sound lies between two others. | 29 s | 21.1 s | 29.1 s |
| The second of two joined clips begins with a still of 15 s. | 23 s | 33.0 s | 33.0 s |

**The cause** has not been traced. `packager/timeline.py` decides where each run of timestamps goes.

**It is open.** No fix has been tried.

**The tests** are the expected failures marked `MISPLACED` in `tests/video/test_timeline.py`.
