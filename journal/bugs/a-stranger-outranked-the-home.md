# A neighbour that no disk named undid later changes, and its own were never salvaged

**Found by** a tester of the fix for two old disks, reading the code. The case of release 1.0.0 was a known issue without a test.

**How it showed.** A home came back empty beside an old disk, while a later neighbour was off. It recovered by census, and confirmed a start and a cap. It restarted as that neighbour returned, and both were lost.
And a backup of 1.0.0, whose replicas had all been replaced since, never got the later stops, caps and starts, even when their copies were back.

**The cause.** A census took the very next incarnation, which the missed history had already passed. The recovery of the backup left no gap, since no replica that it knew of was missing.

**The fix.** Both recoveries skip 50 incarnations and leave a gap (`recovery.may_have_missed_a_stranger`). A copy past a gap also gives the caps that 1.0.0 saved, which have no numbers, unless the stream has been capped since.

**Why not a leap and a branch.** A running home tells by the lack of a leap that a namesake has taken its ledger over exactly (`has_taken_over`). With a leap it would overwrite what that namesake had confirmed. This was reasoned, and not tried.

**What is left.** Each of these has an expected failure.

- A missed history that has skipped as well still wins, if the home restarts before it has read that copy.
- So does one that a quorum of all the old voters has missed. That looks like every power cut, and if each of those skipped, so would the missed history.
- The backup runs stopped streams until a later replica is back, since the disks within reach are those of any upgrade.
- Its missed starts return only when they are repeated, since 1.0.0 does not note which of them had their `ok`.

**The cost.** The first start after an upgrade now has a gap for ten minutes, and a write when that closes.

**Tests.** `tests/protocol/ledger/test_unknown_neighbours.py`.

**Since then.** A missed history that wins [is merged](two-histories.md) with the home's own disk, which mends the first two points. A follower that shows a version now brings back a start that 1.0.0 saved, as a recovery of that release would have. The third point stays.
