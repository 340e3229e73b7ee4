# A stream stayed active while a firewall dropped it before routing

**Found by** the author of the first check for drops, by reading.

**How it showed.** A rule in `raw`, `mangle` or any `prerouting` chain, as a blocklist has, dropped all of a stream's packets. The stream stayed `active`.

**The cause.** The check notes a packet by its destination and takes the note away when it comes out. It began after destination NAT, since a note under the old address would never be taken away.

**The fix.** The earlier chains are watched too. A packet is noted there only if an earlier one of its flow went in, none has come out, and no stream's packet has come out changed.
The first version went by the source address and port alone. A tester showed that it missed a server with two viewers, and stalled a healthy stream whose two addresses were both rewritten.
Marks have not been checked yet at that point, so only those of a neighbour that shapes count. A household could otherwise stall another's resting stream.

**What was rejected.** Moving the first check's start before routing would count the packets that a moment with no route drops, and delay each recovery by 6 s.
One check of what arrives at the last relay would cover every cause, and observers too. But it needs each stream's counters on the wire and rules at relays that promise to touch nothing. It was not built.

**The cost.** Four more short chains for a forwarded packet, and six set updates for one with a grant's mark. That was not measured. A translated stream hides the early drops of others at its relay.

**The tests.** The `prerouting` and `raw` cases in `tests/radio/linux/test_drops.py`.
