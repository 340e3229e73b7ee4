# Two names with one hash

**How it showed.** `roof73170` and `roof110799` have the same 32-bit tag. A relay that had both as neighbours ended with a `KeyError`. Three hops apart, each admitted a stream into the same air, and the group stayed overloaded for good. Nothing reported it.

**The cause.** The second neighbour replaced the first in the table of tags. Further apart, a receiver did not pass on a link that it took for its guard's own, or for one that its guard reads itself, and a guard took its namesake's link for a stale copy of its own.

**The fix.**

- A tag belongs to the first name that has it. A second relay with that tag is no neighbour, and while it is heard no new epoch is accepted under the tag, because either of the two could answer the challenge.
- Each relay's list of neighbours already carries its name. Two names for one tag in the link state are a *clash*.
- A receiver passes on a link with a clashing end. It also passes one on if its guard claims to hear an end which does not hear the guard, since the guard may mean another relay. A guard treats a link from its own tag to a stranger as a rival. So cuts work across a clash.
- A relay that sees a clash, or hears a relay that it ignores, is [in doubt](../docs/budgets.md#a-guard-in-doubt-raises-nothing), and raises nothing on that channel. `airfare doctor`, `/healthz` and `airfare_duplicate_name` report it.

**The tests** are in `tests/protocol/test_same_hash.py`. They put the two names at every pair of places in a row of six relays, with streams in every direction.

**What it cost.** No stream starts or speeds up around a clash until a relay is renamed. A relay of 1.0.0 notices nothing.

**A second reader** tried restarts, replicas, renaming and a radio that is slow to notice, and found three more faults.

- *A clash outlived its cause.* A tag stayed with its first name for good. If that relay was renamed or taken away, its namesake stayed ignored and the channel frozen. A restart did not help if the ledger still named the first as a replica.
  A tag now passes on once its owner has gone, and a name that is not heard causes no clash.
- *A namesake could pass for a neighbour for good.* If it answered an overheard poll before the radio had found it, its epoch was taken for the neighbour's, whose datagrams then failed their check. A relay now warns both namesakes at every beat, with `Poll.shared_tag`,
  so they send their epochs again. One that verifies an epoch which it had already replaced knows that it was misled, and starts afresh.
- *Running streams overloaded* if the two heard each other, or one relay heard both, because some of them could not exchange any table. Every relay that ignores a namesake or is warned now says so in `Hearing.cut_off`, and its links on that channel carry only base layers.
  Halving the capacity, as for an unreadable neighbour, would also end an overload by base layers, but would preempt streams that fit.

That costs a byte in each poll, and the upper layers around such a clash. The ignored relay now reports the clash too.

**A third reader** tried 40 namesakes that flapped, half of them with a restart, and 68 meshes in which the radio never told the two apart. Every flapping clash ended with its cause, and no relay ever started afresh, let alone in a loop.
That found the first fault below, and [a recorded warning](bug-a-recorded-warning.md).

**Still open.** All have expected failures at the end of the test file.

- While a relay hears both names it verifies no new epoch under their tag, as either could have answered. So after a restart of either end, the streams between them stay stalled until the clash ends.
- Base layers that already run on both sides of such a clash can overload a group by themselves. The full cure is for one of the two to take another tag, which needs a new wire format, and was not built.
- Two relays with the very same name are found only by their beacons, so not three hops apart, where they can squeeze a start in. The link state would need a number for each machine, which must survive a lost disk, or every restart would look like a clash. That was not built.
