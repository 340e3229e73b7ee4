# One false report disabled a home for good

**Found by** the survey of `60a44b9`.

**How it showed.** A replica reported the incarnation 2^53 - 2. Two restarts later, no neighbour could decode the home.

**The cause.** A home took the next incarnation above any report.

**The fix.** A fence that is over 2^32 past the home's own disk and every other neighbour is ignored. A disk with such a version counts as failed, since it cannot be overwritten. It would take two million smaller lies to use up the numbers. Two neighbours that lie together still can.

**Tests.** `tests/protocol/ledger/test_waits.py`.
