# A stalled stream lost its seats as routes returned hop by hop

**Found by** a review of [an earlier fix](seats-lost-between-a-heal-and-the-routes.md), which had left this case untested.

**How it showed.** A partition healed, and one relay beyond the break got its route back 2 s after the others. A start took the stalled stream's airtime 7 s after the stall, and the stream was then preempted. This was shown in the simulator only.

**The cause.** The first relay beyond a break keeps the old flow, and with it the seats on all later hops. It closed that flow as soon as it could pass the new one on. The next relay had no route yet, so it had neither flow on its link.

**The fix.** A relay that has no route for such a flow keeps it as an orphan of its own, until the stream goes on from there or the seat lapses.

**The cost.** If the stream is stopped meanwhile, that seat stays until it lapses, like any other beyond a break.

**The test.** `test_when_the_routes_return_hop_by_hop`, in `tests/protocol/test_seats_through_outages.py`.
