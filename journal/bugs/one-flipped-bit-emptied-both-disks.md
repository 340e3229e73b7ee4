# One flipped bit on either disk emptied both

**Found by** a tester of the stated limits.

**How it showed.** With byte 18 of one `airfare.db` changed, a gateway with two disks set both copies aside, and lost its streams.

**The cause.** SQLite notices that byte only when it is to write. The error came from `Mirror.open`, and the shell answered it by setting the whole mirror aside.

**The fix.** The mirror judges each copy by itself, also as it opens it, and repairs a damaged one from the rows that it has read.

**The test.** `tests/daemon/test_disk_pairs.py`, the pairings with `damaged header`.
