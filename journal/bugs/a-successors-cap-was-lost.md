# A successor's cap did not reach its stream

**Found by** testers of the clients and of the limits.

**How it showed.** The stream ran at 4,000 kbps after a confirmed cap of 1,000 on its successor. That happened if the sender restarted, if the cap had the program's own number, or after a revision. The relay also granted all layers for some seconds at every return.

**Cause.** Only the sender's process carried the cap over.

**Fix.** Successors are [removed](../no-successors.md).

**Test.** `tests/client/test_dead_replica.py`.
