# Calls waited behind downloads, and other traffic lost its 5%

**Found by** a tester of the fix for [the pace](the-pace-is-faster-than-the-radio.md), which caused it.

**How it showed.** With no fault, downloads through a gate reserved 95% of a link. A call then waited up to 0.84 s if that was the gateway's own link. If it was a later one, the call waited 2 to 7 s and lost up to 30% of its packets.
Beside a film and four downloads, other traffic got 2.3% of the link.

**The cause.** That fix left small packets and other traffic only what the streams' reservations did not take, which was 8 kbps and 1%. HTB serves every class that is within its own rate before any that borrows, whatever its priority.
Beyond the gateway, calls are other traffic. The shares were meant to yield to base layers, but they yielded to downloads too.

**The fix.** They now yield only to streams that do not borrow. The guaranteed rates of those that borrow are cut instead, so all the rates still fit within the pace.
The tester's calls on 6 Mbps now wait at most 33 ms once the downloads have settled, and other traffic gets 978 kbps of 20 Mbps in TCP's payload.

**What was tried first.** With only that, other traffic also took the small packets' unused 10% out of the downloads' grants. So while their rates are cut, it borrows after them.

**The cost.** On a full link a borrower is no longer sure of its whole grant. Four downloads got 11,231 of their 11,600 kbps beside greedy other traffic.
Beyond the first hop, they then shared a queue with other streams' upper layers, which was [another bug](layers-behind-downloads.md).

**Why that cost cannot be avoided.** The brief has streams granted up to 95% of a link. The documents add that a grant is a floor, that other traffic always has 5%, and that small packets go first. With headers, the first two already come to over 100%, and any call is on top.
If all of them send at once, one must yield. Letting calls and other traffic yield was the bug above. Downloads lose only time, and get back at once whatever the other two leave.

**The tests.** In `tests/gate/test_evening.py`: `test_a_call_does_not_wait_behind_downloads_at_the_gateway`, `test_a_call_does_not_wait_behind_downloads_that_have_reserved_a_slow_link` and `test_other_traffic_has_5_percent_and_a_film_its_grant_on_a_link_that_downloads_have_filled`.
`test_a_borrower_makes_room_for_small_packets_and_other_traffic_within_the_pace` checks the sum. `test_a_borrower_is_sure_of_its_whole_grant_on_a_full_link` is an expected failure.
