# One flipped bit made a disk old

**Found by** the survey of `60a44b9`.

**How it showed.** With one bit flipped in SQLite's write-ahead log, a stopped stream ran again.

**The cause.** SQLite drops a damaged log without a word, and the store made checkpoints by size alone. So it could go back by any time.

**The fix.** An old disk of any age is now within the ledger's bounds. The store also makes a checkpoint within 10 s of a write, which protects saved prices and a relay that is rolled back. That costs up to three more syncs in 10 s.

**Tests.** `tests/daemon/test_damaged_log.py`.
