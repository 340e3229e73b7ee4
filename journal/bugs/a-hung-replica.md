# A replica with a hung disk blocked its home for good

**Found by** the survey of `60a44b9`.

**How it showed.** One of a home's two replicas had a card that never finished a write. The home saved nothing, and could not restart.

**The cause.** A replica reported only the writes that failed.

**The fix.** A write that takes 2 s is reported as failing, so the home replaces that replica. The relay whose disk hangs, a home included, says so in `/healthz` after 5 s. A disk that is always that slow is dropped and taken back again and again.

**Tests.** `tests/protocol/ledger/test_waits.py`.
