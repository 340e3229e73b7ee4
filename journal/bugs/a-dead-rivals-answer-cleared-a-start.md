# A dead rival's last answer cleared a start

**Found by** chaos seed 72003374.

**How it showed.** A relay died, and 0.14 s later its link faded from 390 to 0.76 Mbps. The seats of the stalled streams on that link then came to a load of 9.8. A start on a rival link was admitted 2.6 s after the fade.

**The cause.** A start needs answers to the roll that are at most 2 s and the zone's longest round trip old. The dead relay's last answer was that young, so it counted, although a neighbour had already reported its silence.

**The fix.** Once a neighbour reports that it stands in for a member, that member's earlier answers clear no start. It must answer again, or be covered by its partners, who then report the fade.

**The cost.** After a false alarm, starts nearby wait for one round trip to that member. A start that comes just before a rival's death now waits as one just after it does.

**What is left.** A start that already has its permit keeps it.

**The test.** `test_a_start_is_not_cleared_by_the_last_answer_of_a_rival_that_has_since_been_lost`, in `tests/protocol/zones/test_old_news.py`.
