# A stream kept running that fitted beside each of two unheard rivals, and not both

**Found by** the author of [the rosters](a-resumption-beside-a-silent-rival.md), in the simulator.

**How it showed.** A relay lost the datagrams of two neighbours that heard each other. Its link then faded, and all three base layers overloaded the channel until the loss ended.

**Cause.** Each roster was judged alone, since a roster does not say whom its author hears.

**Fix.** A guard still has each neighbour's last advertisement, which does say so. If either had heard the other, their rosters are judged together too. A stream on a link between the two counts once. The protocol is unchanged.

**Tests.** `test_a_fade_preempts_a_stream_that_only_two_unheard_rivals_together_leave_no_room_for` and the four after it, in `tests/protocol/test_rosters.py`.

**Cost.** That advertisement is from before the loss. If the two have since ceased to hear each other, a stream can be preempted needlessly (`test_so_do_two_that_have_ceased_to_hear_each_other_during_the_loss`, an expected failure, which passed before).
The fix stays, because that needs one more event than the overload did, and harms one stream where the overload harmed all three.

**Where the fix fails.** Of six layouts that overloaded, it mends four. The other two are expected failures, and need more in the protocol:

- If only the link's receiver hears the two, its echo carries just one roster.
- If only the other ends of the rivals' links hear each other, neither advertisement need show that.

**What a tester of the fix found,** on real processes. In 696 random simulated runs it cut the overloads from 123 to 73, and five runs gained a preemption, of which at least two were needless. The tests are in `tests/protocol/test_two_unheard_rivals.py`.

- The sums of a long roster were left out if its author had the lower tag. The two rosters are now joined in both orders.
- **New, and open:** the needless preemption also comes if the two parted up to a few seconds before the loss. And one rival's dip, though over, can be added to the other's fade, which preempts a stream for about 1.5 s.
- **As before, and open:** the overload stays if the two rivals lose each other's datagrams too, if the guard restarts during the loss, or if it takes three rivals.
