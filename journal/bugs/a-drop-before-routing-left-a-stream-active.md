# A stream stayed active while a firewall dropped it before routing

**Found by** the author of the first check for drops, by reading.

**How it showed.** A rule in `raw`, `mangle` or any `prerouting` chain, as a blocklist has, dropped all of a stream's packets. The stream stayed `active`.

**The cause.** The check notes a packet by its destination and takes the note away when it comes out. It began after destination NAT, since a note under the old address would never be taken away.

**The fix.** The earlier chains are watched too. A packet is noted there only if an earlier one from its source address and port went in, and none has come out. Destination NAT, with or without connection tracking, leaves those alone.
Marks have not been checked yet at that point, so only those of a neighbour that shapes count. A household could otherwise stall another's resting stream.

**What was rejected.** Moving the first check's start before routing would count the packets that a moment with no route drops, and delay each recovery by 6 s.
One check of what arrives at the last relay would cover every cause, and observers too. But it needs each stream's counters on the wire and rules at relays that promise to touch nothing. It was not built.

**The cost.** Four more short chains for a forwarded packet, and four set updates for one with a grant's mark. That was not measured. A socket that also sends to a viewer who is not blocked hides an early drop.

**The tests.** The `prerouting` and `raw` cases in `tests/radio/linux/test_drops.py`.
