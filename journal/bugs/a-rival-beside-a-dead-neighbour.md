# A rival history from a rollback won while a second neighbour was down

**Found by** the author of [the fix for a dropped branch](a-branch-dropped-by-a-rollback.md), which left it open.

**How it showed.** Two old disks outvoted a history that had no branch, as after a rollback. The home confirmed a start and a cap. At its next restart the outvoted neighbour was back and another was down. The start and the cap were lost.

**The cause.** A higher copy with no branch is overruled only if enough neighbours show that it was never committed. With one of them down that could not be shown, and the higher version won.

**The fix.** If the absent neighbours could overrule that copy, the home has no proof, and waits for them (`Disks.is_contested`).
A copy from a neighbour with release 1.0.0 that is of the home's own incarnation does not count, since it may simply have synced a write first.

**The cost.** Abandonment does not end that wait, since the home does not know which of the two ledgers to go on with. `--trust-disk` does.
The wait also falls on a home whose disk is from before a restart, if the only newer copy within reach is on a neighbour with release 1.0.0, and another neighbour is dead.

**Test.** `test_they_do_although_another_neighbour_is_down_when_that_history_is_back`, in `tests/protocol/ledger/test_diverged_histories.py`.
