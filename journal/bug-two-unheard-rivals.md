# A stream kept running that fitted beside each of two unheard rivals, and not both

**Found by** the author of [the rosters](bug-a-resumption-beside-a-silent-rival.md), in the simulator.

**How it showed.** A relay lost the datagrams of two neighbours that heard each other. Its link then faded, and all three base layers overloaded the channel until the loss ended.

**Cause.** Each roster was judged alone, since a roster does not say whom its author hears.

**Fix.** A guard still has each neighbour's last advertisement, which does say so. If either had heard the other, their rosters are judged together too. A stream on a link between the two counts once. The protocol is unchanged.

**Tests.** `test_a_fade_preempts_a_stream_that_only_two_unheard_rivals_together_leave_no_room_for` and the four after it, in `tests/protocol/test_rosters.py`.

**Cost.** That advertisement is from before the loss. If the two have since ceased to hear each other, a stream can be preempted needlessly (`test_so_do_two_that_have_ceased_to_hear_each_other_during_the_loss`, an expected failure, which passed before).
The fix stays, because that needs one more event than the overload did, and harms one stream where the overload harmed all three.

**Where the fix fails.** Of six layouts that overloaded, it mends four. The other two are expected failures, and need more in the protocol:

- If only the link's receiver hears the two, its echo carries just one roster.
- If only the other ends of the rivals' links hear each other, neither advertisement need show that.

Rosters are judged in pairs, so three unheard rivals are not added up.
