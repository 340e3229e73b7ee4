# A stream stayed active while a firewall dropped its packets

**Found by** a tester of a first installation.

**How it showed.** A relay's `forward` chain dropped a stream's packets. Nothing arrived, and the stream stayed `active`.

**The cause.** Relays watched only routes and their own datagrams.

**The fix.** `radio/linux/drops.py` notes a marked packet before the firewall's filters, and removes the note after them. A note of three packets that lasts through two readings takes the stream's route away at that relay.
A packet from a LAN counts only if it has the sender's address and came by the sender's interface, so a household cannot stall a stream with packets that the firewall refuses.
Comparing counts between relays was rejected. It needs new messages, and cannot tell a firewall from NAT or a lossy link.

**The cost.** Up to ten more look-ups in hash tables for each packet, and six readings of empty sets twice a second on a relay that has streams.
A layered sender is silent while it is stalled, so only a try can show that the firewall has opened. The stream is `active` for about 1.5 s in each 30 s meanwhile.

**What is left.** Drops before routing, at relays that observe, and of an unmarked packet at its home are not seen.

**A hung routing daemon** is no such case. Relays follow the kernel's routes, as the packets do, so a stale route either still works or stalls the stream. All tests with static routes show that.

**The tests.** `tests/radio/linux/test_drops.py`.
