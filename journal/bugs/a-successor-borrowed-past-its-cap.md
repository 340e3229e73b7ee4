# A successor borrowed the whole link

**Found by** a tester of the clients, on real processes.

**How it showed.** Behind a relay that shapes, a household with a cap of 1,000 kbps got 19,300 after a power cut.

**Cause.** A successor had one layer, but kept its stream's `borrows`, and had no cap.

**Fix.** Successors are [removed](../no-successors.md). The origin's new stream is capped at its base layer, and the household gets 865 kbps.

**Test.** `tests/video/test_one_cap.py` and `tests/video/test_dead_replica.py`.
