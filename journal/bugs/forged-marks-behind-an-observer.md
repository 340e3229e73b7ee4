# A household behind an observing relay forged the base layer's mark

**Found by** the survey of `60a44b9`.

**How it showed.** It marked an upload as a base layer, and a viewer further on lost 71% of its own base packets. Observing is what `airfare setup` chooses by default.

**The cause.** Marks are cleared where traffic enters the mesh, and trusted from then on. A relay that observes clears nothing.

**The fix.** Beacons say whether their sender shapes, and is managing to. A relay trusts the marks of those neighbours alone, by their MAC addresses. From anyone else, a mark counts only towards the destination of a stream that comes that way, and only up to the reserved rate
(`shaping/border.py`).

Two other ways were rejected. If the observer cleared marks, it would touch packets, which it promises not to do. If every relay checked every mark against its streams, a household could still aim at the port of any stream, and each start would rewrite a table at every hop.

Relays beyond a home do not know a `match`, so a gate's streams and calls lose their priority beyond an observer, or a relay of 1.0.0. A new stream from there waits up to 0.4 s for its priority.

A second reader found two times at which a relay was trusted and cleared nothing: while it built its first queues, and for 40 s after it had stopped. It now says that it shapes only once its rules are made, and takes that back in a last beacon
(`test_the_marks_of_a_relay_are_trusted_only_from_when_its_rules_are_made_until_it_stops`). That beacon is not repeated, so a neighbour that misses it still waits the 40 s. The flood that first showed the bug is a test again.
With a real relay of 1.0.0 at each of three places on a route in turn, a layered stream kept its marks and its rate.

**The test.** `test_marks_from_a_relay_that_observes_count_only_for_the_streams_that_come_by_it` in `tests/radio/linux/test_households.py`.
