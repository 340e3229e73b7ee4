# Starts wait after a restart beside a link that has long been down

**Found by** a tester of the fix that keeps a stalled stream's seats through a restart. Without that fix, the start below takes 1 s.

**How it showed.** A stream had been stalled for 40 s on a link that was down, with fixed routes, when the link's guard restarted. A start of 50 kbps on a neighbour's idle 10 Mbps link was answered after 12.2 s.
With no restart, or with rerouting, it took 1 s. A start on the restarted relay's own other link took 12 s either way, and did so before that fix too.

**The likely cause.** A relay that has restarted does not know for how long the link has been down, so it keeps the seats as for [one that has just gone](seats-on-a-link-that-is-down.md).

**It is open.** No fix has been tried.

**The test.** `test_a_small_start_is_answered_within_10_s_beside_a_link_that_has_long_been_down[restarted]` is an expected failure.
