# A backup from before the upgrade lost confirmed changes

**Found by** a tester of the operator's tools.

**How it showed.** A home with two neighbours was backed up and upgraded, while one neighbour was off. It confirmed a start, a cap and a stop with the other. The backup was restored while only the first was up.
The home went on, and overwrote the right copy when that came back 25 s later.

**The cause.** Neither disk within reach named any voters, so the recovery used the rule of release 1.0.0, for which one of two replicas is enough. The upgraded home had meanwhile written to one of two.
It could also have replaced its replicas by force before it first named voters, and then no rule would have found the later copies.
And nothing was salvaged for a stream that began under 1.0.0, since its record does not say when it began.

**The fix.** A recovery takes the replicas of such a ledger for its voters (`Disks.with_voters`), and the home starts with those.
A copy past a gap also gives the stops and caps of streams that began under 1.0.0, since they were live at the gap.

**A tester of the fix** showed that two of three were still too few: 1.0.0 may have dropped those two after the backup, without their knowledge. Such a recovery now hears every replica.

**What is left.** 1.0.0 may have gone on with none of the backup's replicas. If the others are off, the disks within reach are those of any ordinary upgrade, so the home goes on. What it can make good afterwards is in [a-stranger-outranked-the-home.md](a-stranger-outranked-the-home.md).

**The cost.** The first start after an upgrade waits for every replica. If one has just died, the old streams stay stalled until it is back. With two of three replicas dead it takes no new streams, even if it has other neighbours. `--trust-disk` ends these waits.

**Tests.** `tests/protocol/ledger/test_backups_from_before_the_upgrade.py`.
