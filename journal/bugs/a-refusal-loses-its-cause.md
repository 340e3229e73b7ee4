# A refusal had the cause `restarted`

**Found by** the survey of `60a44b9`.

**How it showed.** A start was saved, lost its room, and was refused. Its home was paused while it saved the removal, and then gave the wrong cause. A start that had only been dropped as `busy` was refused in the same way, which is a wrong answer.

**The cause.** A pause replaces every session, and the new one kept the phase but not the cause.

**The fix.** It keeps both.

**The tests.** `test_a_refusal_keeps_its_cause_across_a_pause_of_the_home`, and `test_a_start_that_was_dropped_undecided_is_not_refused_after_a_pause_of_the_home`.
