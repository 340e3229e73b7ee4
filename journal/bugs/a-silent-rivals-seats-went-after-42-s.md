# A silent rival's base layers went to a start after 42 s

**Found by** a review of the proved limits.

**How it showed.** Two conflicting links on emulated radios lost every datagram between them for 90 s, with no way round. After 42 s a start was admitted beside the stream that still ran on the other link, and the group's load was 111%.

**The cause.** An emulated radio goes on hearing a dead relay, so the wait had to end. When it did, the steward took all the rival's airtime for free, because it knew nothing of the rival's streams.
The argument for a limit overlooked that the wait need not end for all the airtime at once.

**The fix.** Each relay tells those that hear it the base load on its links, by home and in steps of 5%. After the 42 s, starts get only what that leaves, and otherwise go on waiting.
Two kinds of stream are left out, since they cannot be running: those that cross the listener, and those whose home the steward can reach. So a dead relay in the middle of a path keeps nothing. A rooftop sends no such figures, because there starts wait for as long as the radio hears the rival.

**The cost.** A start that needs the airtime of a dead home's own streams waits until that is back, if one of the home's neighbours cannot be reached either. Those streams are still admitted.
The figures also take control traffic. On one simulated evening the mean relay sent 5.23 kbps, against 4.89 at `7ae0cc0f`, and the picture was 0.9825 against 0.9822. The median start took 2.14 s against 2.01, and the slowest 1% took 3.6 s against 4.07. That includes every other fix between the two.

**What failed.** The first version told every neighbour of every stream. That sent figures along plain chains, where nobody can use them.
A tester then killed both ends of a link, whose stream counted at each of them and kept out a start that fitted. Of the figures for one home that the same members hear, only the largest counts now. That can be too little if they are of different links.

**What is left.** The figure is of the last moment of contact, and is not saved. So a start can still be squeezed in if the other side admits one too, if its link fades, or if this side restarts. [Waiting for good](what-waiting-would-cost.md) mends those, but one dead relay then stops every start beside it.

**The tests.** The twelve losses of 90 s in `tests/protocol/silence/test_no_way_round.py`, which were expected failures, and the two there in which a dead relay keeps no seat.

**Counting one seat between two dead relays is undone.** A tester showed that two streams of one home then passed for one, and a start loaded the air to 115%. A start that waits is the lesser harm. Seats should be told by link.
