# A recovered stream waited for its own seat

**Found by** chaos runs 27012066 and 28000463.

**How it showed.** In chaos seeds 27012066 and 28000463, a stream stayed stalled for 11 to 12 s on a whole route. Its home had crashed in the instant of its `ok`, and its follower showed no version.

**Cause.** Such a stream keeps its seats for 10.5 s, and meanwhile applies for free airtime as a start does. Guards counted both, so one that fitted only once had to wait until its own seats had lapsed.

**Fix.** An applicant that may already be admitted does not have to fit beside its own uncertain seats, in a group or in its link's base budget. Other starts still count both. Mending only the groups left the second seed late.

**Cost.** None.

**Tests.** `test_a_recovered_stream_that_nobody_follows_does_not_wait_for_its_own_seat`, and trial 27012066 in `tests/lab/chaos/trials`.
