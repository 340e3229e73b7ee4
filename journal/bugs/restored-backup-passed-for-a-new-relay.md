# A restored early backup passed for a new relay

**Found by** a tester of the operator's tools.

**How it showed.** A backup was taken before the relay was first ready, and restored later. With its replica off, the relay said that it was healthy, and gave 404 for a confirmed stream.

**The cause.** The backup held the file `new`, which was believed although the store had noticed its restore.

**The fix.** A restored or damaged store voids that mark, and deletes it before it takes a new stamp. A backup from before the relay's very first start has no store, and still cannot be told from a new installation.

**The test.** `tests/daemon/test_restored_relay.py`.
