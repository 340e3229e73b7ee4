# Chaos passed runs in which a start was late

**Found by** a second reader of the fix for [silent neighbours](silent-neighbours.md).

**How it showed.** One run in twelve had a start that waited over 10 s beside an absent relay. The command exited 0, and nearly 30 such runs in the tests passed.

**Cause.** The judge listed those starts apart, and nothing looked at the list. The excuse also had no end beside a dead relay, and it covered starts that plainly did not fit, which must be refused in time.

**Fix.** The command exits 3. Those runs are strict expected failures, and any other run of the tests that is late fails. A silent relay explains 45 s of a wait, so that the answer is due after 55 s, and a run goes on until then.
A start that does not fit beside the streams that ran throughout its wait has no excuse.

**Tests.** `test_the_command_does_not_pass_a_run_in_which_a_start_was_late`, and the last two of `tests/lab/chaos/test_judge.py`.

Trial 910604872 keeps its promises only because a late start puts off its steady state until after its dip. The same air with only the two streams that dip is an expected failure.
