# After a rollback, one old disk overruled its own later history

**Found by:** not recorded.

**How it showed.** A home's disk was backed up after a power cut that had begun a branch. The home ran release 1.0.0 for a while, was upgraded again, went on by abandonment, and confirmed a start. When the backup was restored, the start was lost, although every neighbour was up.

**The cause.** Release 1.0.0 drops the branches. The later copies so had the new branch without the old one, and looked like another history. A branch counted as forgotten only if four others had pushed it out.

**The fix.** It counts as forgotten whenever all of a copy's branches began at least 1,000 incarnations after it. Those of a descendant always do.

**The cost.** A rival that has skipped incarnations twice, and has no branch for the first time (because it was dropped, or was by `--trust-disk`), passes for a descendant.
The higher version then wins, as it did before there were branches. That takes an old disk and three recoveries without a proof, where this bug took an old disk and two.

**A rival with no branch at all** passed for a descendant too. If two old disks outvoted it while its third disk was off, and that one was back when the home next restarted, the higher version won.
A start and a cap that were confirmed in between were lost. Now such a copy is overruled if so many voters and replicas have the home's branch without it that it was never committed there. Its caps do not undo those of the home's last branch.
If one of those neighbours is down just then, the disks are also those of a home whose own disk is from before a rollback, so the home [waits for that neighbour](a-rival-beside-a-dead-neighbour.md).
The test is `test_the_right_changes_win_although_a_rollback_has_dropped_the_branch_of_the_other_history`.

**Test.** `test_an_old_disk_does_not_overrule_the_later_copies_of_its_own_history`, in `tests/protocol/ledger/test_diverged_histories.py`. It imitates the rollback by dropping the branches. Its case with five later branches passed before, too.
