# Upper layers wait behind downloads at a later relay

**Found by** a tester of the fix for [calls that waited behind downloads](bug-calls-wait-behind-downloads.md), which caused it.

**How it showed.** With no fault, a layered stream and four CUBIC downloads through a gate crossed a 10 Mbps link on their second hop, beside one TCP copy with no grant. The upper layer's median delay rose to over 1 s, and at 6 Mbps to 1.3 s and more.
Nothing was lost, and the base layer did not wait. Without the copy there was no delay, and without that fix it was 27 to 52 ms.

**The cause.** Borrowers yield only at their home, which sees no shortage here. At a later relay they share one queue of 1,000 packets with upper layers. Other traffic's 5% leaves that queue about 3% short, so TCP fills it.

**It is open.** No fix has been tried. One would give borrowers a mark and a class of their own at every relay.

**The test.** `test_upper_layers_can_wait_no_longer_at_a_later_relay_than_at_their_first[10000]` is an expected failure. It reads the queue's size from the commands for `tc`, and sends no packets.
