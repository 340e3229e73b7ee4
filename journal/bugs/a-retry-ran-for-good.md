# A retry that two old disks had admitted ran for good

**Found by** the author of the gaps, whose model had to excuse it.

**How it showed.** A stop or a cap was only on a neighbour that was off, and two old disks admitted a retry of the start. If that neighbour came back over ten minutes later, its stop or cap was ignored.

**The cause.** Once a gap had closed, the home could not tell a start that came while it was open from one that came later. A later one is rightly a new stream, since the stop would have been forgotten. So both counted as new.

**The fix.** The gap records the version in which it closed. A stream that began before that takes the returning copy's stop or cap. `verify/salvage.py` has lost its excuse.

**The cost.** A field at the end of a gap, of 3 to 11 bytes. A stop that had no answer before a power cut, and that reached only the absent neighbour, can now take effect later than ten minutes after it.

**Tests.** `test_the_stop_or_cap_of_a_retried_start_takes_effect_however_long_the_right_disk_stays_away` and the test after it, in `tests/protocol/ledger/test_gaps.py`.
