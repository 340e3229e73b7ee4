# A stream that is preempted on its new route has two seats in one group

**Found by** a tester of the fix for [a detour with no room](a-detour-cost-a-stream-its-seats.md), which caused it.

**How it shows.** Routing moves a stream to a route with no room. Both routes begin in one group. A start there that fits easily waits for 11.4 s.

**The cause.** Refusals counted the stream once, but the test for letting a start proceed added the seat on its old path to the one on its new path.

**The fix.** At each hop from its home, the stream counts on the costlier of the two (`Group.claimed_seats`).
Counting only its costlier path would not be safe, since two paths may be the parts of one route before and beyond a break.
So a stream whose routes cross one group at different hops still counts on both, and a start can wait for the old seat to lapse.

**The test** is `test_a_stream_that_is_preempted_on_its_new_route_has_one_seat_in_a_group_that_both_routes_cross`.
