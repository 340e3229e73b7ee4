# Upper layers wait behind downloads at a later relay

**Found by** a tester of the fix for [calls that waited behind downloads](calls-wait-behind-downloads.md), which caused it.

**How it showed.** With no fault, a layered stream and four CUBIC downloads through a gate crossed a 10 Mbps link on their second hop, beside one TCP copy with no grant. The upper layer's median delay rose to over 1 s, and at 6 Mbps to 1.3 s and more.
Nothing was lost, and the base layer did not wait. Without the copy there was no delay, and without that fix it was 27 to 52 ms.

**The cause.** Borrowers yield only at their home, which sees no shortage here. At a later relay they share one queue of 1,000 packets with upper layers. Other traffic's 5% leaves that queue about 3% short, so TCP fills it.

**The fix.** A home marks streams that borrow 2, and every later relay gives that mark a class of its own, which goes after upper layers. Neither queue holds more than 0.5 s of a paced link.
No mark was free: 1 means "lower effort" to other queues, and release 1.0.0 would take it for traffic with no grant. Mark 2 is also that of a sixth layer, so a relay picks out the streams that have one by their addresses and ports.

**The cost.** Small packets beyond their own 10% now go after passing upper layers. For a moment after a route changes, a sixth layer may share the borrowers' queue. The borrowers of a home that runs 1.0.0 share that of upper layers, as before.

**The tests.** `test_upper_layers_do_not_wait_behind_downloads_at_a_later_relay` sends real packets, and saw a median of 0.7 s without the fix. `test_upper_layers_can_wait_no_longer_at_a_later_relay_than_at_their_first` reads the queue's size.
