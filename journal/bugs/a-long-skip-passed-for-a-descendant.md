# A history that had skipped far passed for a descendant of its rival

**Found by** a tester of the fix for `--trust-disk`, which had caused it.

**How it showed.** A home went on by `--trust-disk` with one neighbour. A backup from before was restored, and it confirmed a start with the other two. When the first came back at a restart, that start was lost.

**The cause.** A copy whose branches all began 1,000 incarnations after ours counts as our continuation. [A skip of 16,000](trust-disk-began-no-branch.md) always met that.

**The fix.** Such a branch is dated as if it had skipped only 1,000. It costs nothing.
The same tester showed that [a ledger that was left behind](an-abandoned-ledger-overruled-a-backup.md) won again once its list of four branches was full. A full list now counts too, if it reaches back to our branch.

**What is left.** With five branches or more it may have forgotten ours, and wins. Asking the voters might settle that, and has not been tried.
And the restored backup lacks what was confirmed after `--trust-disk`: its replicas were never told, so their disks are those of an ordinary power cut.

**Tests.** The last two in `tests/protocol/ledger/test_trusted_disks.py`, and the last in `test_proofs.py`.

**Since then.** Whichever ledger wins, the other [is merged](two-histories.md) into it. So the restored backup gets the later changes too, once a neighbour that has them is back.
