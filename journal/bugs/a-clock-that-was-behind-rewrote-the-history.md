# A clock that was behind rewrote the history

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** A gate restarted with its clock 70 s behind, and a recorded 9.8 Mbps became 4.9.

**The cause.** A minute was added to whatever period had its time, which is right only for a restart within that minute.

**The fix.** No minute, hour or day takes more seconds than it has. Refusing every time before the latest one was the other option, but a clock that had once been ahead would then have ended the history.

**Still open.** A period that was only partly recorded can take figures from a wrong clock.

**The test.** `test_a_clock_that_is_set_back_changes_nothing_that_was_recorded`.
