# A ledger that had been left behind overruled the backup that went on

**Found by** a tester of the fix for `--trust-disk`.

**How it showed.** A home lost its disk, and went on under a new ledger with two neighbours. Its backup was then restored while those were away, and it went on with others, by abandonment or by `--trust-disk`.
At its next restart all were up, and every change since the backup was lost.

**The cause.** The new ledger says that it has replaced the backup's, and that claim always won, although the backup's ledger had gone on since.

**The fix.** The claim does not count if the home's disk has written in a branch that the new ledger never knew. As between two branches, the home's disk then wins, unless the other has taken over its replicas.

**What is left.** The same disks can come about the other way round: a branch, a backup, an empty disk with other neighbours, and that backup restored just as the first neighbours return. The backup now wins there, wrongly.
Only the order in time tells the two apart. We chose this side because the bug needed only an ordinary restart at that moment, and the other needs a restored disk.

**Test.** `test_a_ledger_that_an_empty_disk_began_does_not_overrule_what_the_backup_has_confirmed_since`, in `tests/protocol/ledger/test_diverged_histories.py`. The test after it is the other way round, and is expected to fail.

**Since then.** The two [are merged](two-histories.md), whichever wins, and that test passes.
