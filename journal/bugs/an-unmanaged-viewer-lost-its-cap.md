# A capped household was served with no limit

**Found by** a tester of the clients, on real processes.

**How it showed.** When its route became multipath, a household with a cap of 1,000 kbps got 19,600.

**Cause.** The origin knew a cap only through the grant, and an unmanaged viewer has none.

**Fix.** The origin reads each new cap, and paces every way of serving by it. It serves the lowest rendition until it has read it. [The design](../no-successors.md#one-owner-for-a-households-cap) has more.

**Test.** The first three tests of `tests/video/test_one_cap.py`.
