# One household's ladder kept every stream running

**Found by** the survey of `60a44b9`.

**How it showed.** Two screens that asked a transcoding server for 900 Mbps ended the task that reviews households. No stream was stopped after that.

**Cause.** The ladder for several screens passed the highest rate that a stream may have, and the task caught nothing.

**Fix.** Such layers are left out. An error in one household's review ends only that household's stream.

**Cost.** None.

**Tests.** `test_one_households_odd_ladder_does_not_keep_everybodys_streams_running_for_ever` in `tests/video/test_streams.py`.
