# A successor ran above a cap that came with a revision

**Found by** a tester of the ledger.

**How it showed.** An operator revised a stream to 300 kbps and capped it there. Its successor ran at 2,000.

**Cause.** The library knew only its own client's revisions.

**Fix.** Successors are [removed](../no-successors.md).

**Test.** `tests/client/test_dead_replica.py`.
