# Two boxes with one name

**Found by** a tester of the operator's tools.

**How it showed.** A second relay ran for 3 s under a home's name, and was stopped as the documents say. The home stayed cut off from their common neighbour until it restarted.
At that restart it threw away a cap and a start that it had confirmed 50 s after the other box had gone.

**The causes.**

- The neighbour verified the second box's epoch in place of the home's. The home had stopped sending its epoch, so all its datagrams failed their check, and nothing made it send the epoch again.
- The second box had left a ledger on that neighbour which said that it replaced the home's. The home could not reach it to overwrite it, and believed it at its next restart.

**The fix.**

- A datagram to one neighbour carries our epoch if that neighbour has not addressed us for 5 s. The neighbour goes back to an earlier epoch once the later one is silent, and starts afresh,
  since its tables are out of step. It remembers 256 earlier epochs, and not one, because the second box may have restarted.
- That alone would have lost data: the home overwrote what a replacement had confirmed meanwhile. So a home recovers its ledger again when a copy shows that another relay has taken it over ([the rule](a-home-overwrites-its-replacement.md)).
- A second box founds no ledger by itself any more. `--new` no longer counts if a neighbour remembers the name, and the wait for abandonment does not run while beacons show a namesake.

**The tests** are in `tests/protocol/test_same_name.py`.

**What it cost.** Ten bytes and a name in the first datagram to a quiet neighbour. The streams through a common neighbour stall once, when it starts afresh. While both boxes run, a common neighbour serves only the later.

**What is left.** A box that is started with `--trust-disk` does found a ledger. If the home restarts before it has overwritten that, it still yields to it.
The disks are then the same as if the home had lost its disk, had gone on by `--trust-disk`, and had got the old disk back, in which case yielding is right. A home of release 1.0.0 stays cut off as before.

**Since then.** A home that yields to such a box at a restart [merges its own disk](two-histories.md), and so keeps its changes.
