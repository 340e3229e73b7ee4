# A running home took an overlooked copy for its successor's

**Found by** a tester of the fix that has a home yield to a box which has taken over. That fix caused it.

**How it showed.** A home had been restored from a backup, and had confirmed a start since. When neighbours with the forgotten history came back, it recovered again and lost that start, with no second box and no restart.
Another home lost its start and cap to the copy of a spare box that had gone on by abandonment beside it.

**Cause.** An unread copy counted as later if nothing in it said otherwise, which is always so if the home has no gap and no branch. And any copy within 16 leaps counted as proved.

**Fix.** Both need evidence. An unread copy must carry a gap or a branch of this very run of the home. A copy that has leapt must have a gap for each new branch, which an abandonment does not leave.
Without that evidence the home salvages the copy and overwrites it, as it did before.

**Cost.** A real successor whose gaps have since been dropped is overwritten, as one with no proof is. No tester has tried this fix.

**Tests.** `tests/protocol/ledger/test_takeover.py`. The testers' scripts for both losses pass in eight runs of eight on real relays, and so do those of the three earlier bugs.
