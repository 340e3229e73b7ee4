# `send` stayed stalled after a successor

**Found by** a tester of the clients, on real processes.

**How it showed.** With a monitor that also followed them, 32 of 40 senders had no rate 45 s after the replica's return.

**Cause.** The library dropped all grants below a version that only the monitor had been sent.

**Fix.** Successors are [removed](../no-successors.md).

**Test.** `tests/client/test_dead_replica.py`.
