# A home chose the wrong one of two ledgers

**Found by** the survey of `60a44b9`.

**How it showed.** A home went on from an empty disk, under a new ledger id. When its first disk was put back, or it lost its disk again, everything since was erased, with every relay up.

**The cause.** A recovery preferred the id on the home's own disk, or else the higher version. Neither says which ledger is the later.

**The fix.** A new ledger records the id of the one that it replaces, and wins over it. A disk also yields if its own replicas have a later ledger. An empty home that finds two ledgers in no known order waits for abandonment, and looks for the followed streams in both.

**What it cost.** That last wait is 300 s. **What is left.** If both of two such ledgers have a stream, with different caps, the one with the higher version wins. A stop in either holds.

**Tests.** `tests/protocol/ledger/test_one_bad_disk.py`, under "The home has begun a new ledger".
