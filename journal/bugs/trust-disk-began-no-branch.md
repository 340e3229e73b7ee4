# What a home confirmed after `--trust-disk` was undone

**Found by** a tester of the operator's tools.

**How it showed.** A home's backup was restored, and it was started with `--trust-disk` while its replicas were away. It confirmed a start, a cap and a stop. At its next restart the replicas were back, and all three changes were lost.

**The cause.** The forgotten history had skipped to the same incarnation after a power cut, and had more writes in it. The documents said that `--trust-disk` begins a branch, but it did not, so the higher version won.
A follower that had seen that history also ignored every new grant, as out of date.

**The fix.** `--trust-disk` begins a branch, and keeps the earlier ones. It skips 16,000 incarnations, so that its copies also win after the home has lost its disk.
A home with a branch skips past a follower's version for a live stream too, unless it still expects a copy to salvage.

**The cost.** A follower with a false version can cost such a home a fence and a write.

**Tests.** `tests/protocol/ledger/test_trusted_disks.py`.
