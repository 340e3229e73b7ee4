# Two names with one hash

**How it showed.** `roof73170` and `roof110799` have the same 32-bit tag. A relay that had both as neighbours ended with a `KeyError`. Three hops apart, each admitted a stream into the same air, and the group stayed overloaded for good. Nothing reported it.

**The cause.** The second neighbour replaced the first in the table of tags. Further apart, a receiver did not pass on a link that it took for its guard's own, or for one that its guard reads itself, and a guard took its namesake's link for a stale copy of its own.

**The fix.**

- A tag belongs to the first name that has it. A second relay with that tag is no neighbour, and while it is heard no new epoch is accepted under the tag, because either of the two could answer the challenge.
- Each relay's list of neighbours already carries its name. Two names for one tag in the link state are a *clash*.
- A receiver passes on a link with a clashing end. It also passes one on if its guard claims to hear an end which does not hear the guard, since the guard may mean another relay. A guard treats a link from its own tag to a stranger as a rival. So cuts work across a clash.
- A relay that sees a clash, or hears a relay that it ignores, is [in doubt](../docs/budgets.md#a-guard-in-doubt-raises-nothing), and raises nothing on that channel. `airfare doctor`, `/healthz` and `airfare_duplicate_name` report it.

**The tests** are in `tests/protocol/test_same_hash.py`. They put the two names at every pair of places in a row of six relays, with streams in every direction.

**What it cost.** No stream starts or speeds up around a clash until a relay is renamed. No format has changed, and a relay of 1.0.0 notices nothing.

**Still open.** If the two hear each other, or one relay hears both, some of them cannot exchange any datagram. Streams that were already running when they came into range can then overload a group, which three cases of
`test_streams_that_already_run_when_their_links_come_to_conflict_are_cut_to_fit` show as expected failures. The ignored relay is not told, and sees only a silent neighbour. Halving the capacity, as for an unreadable neighbour, would need both sides to know.
The full cure is for one of the two to take another tag, which needs a new wire format, and was not built. Two relays with the very same name are still found only by their beacons, so not three hops apart.
