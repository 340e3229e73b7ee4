# Harmless power cuts pushed out the gap that mattered

**Found by** a tester of the fix for two old disks.

**How it showed.** Three power cuts came within ten minutes, and the second brought two old disks. The right disk was back within a minute, but its confirmed start stayed unknown, and a retry undid its stop for good.

**The cause.** A manifest kept two gaps: the first that was open, and the new one. The first no longer awaited anybody, and yet the one that did was dropped. Two power cuts likewise dropped a closed gap that still awaited its neighbour.

**The fix.** A manifest keeps three. The first that is open still stays, since it may hold missed starts, or be a census's. The other place goes to a gap that awaits a neighbour (`gaps._worth_keeping`). `verify/salvage.py` calls the same function.

**What is left.** Any bound can be passed, and with the longest names a datagram has no room for many more. Gaps cannot be merged, since each needs the version that it recovered.
So if three gaps await neighbours and a fourth comes, one is dropped. That has an expected failure.

**The cost.** Up to 55 more bytes in a manifest. One with every list full, during a change of both replicas and voters, no longer fits in a datagram if all its names have about 60 bytes or more.

**Tests.** `tests/protocol/ledger/test_many_gaps.py`.

**Since then.** A start that was in use [returns](two-histories.md) without its gap. A manifest that is too long for a datagram [is shortened](a-manifest-that-did-not-fit.md).
