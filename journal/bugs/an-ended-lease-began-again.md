# An ended lease began again on a dead route

**Found by:** not recorded.

**How it showed.** Seven relays of a path crashed in a row, and the lease stalled the stream after 2.8 s. The home then became starved, and told the sender `active` from 3.9 to 4.5 s after the first crash.

**Cause.** A starved relay [excuses the delay of its latest pulse](a-lease-ends-on-a-whole-route.md), however old. That also renewed a lease which had ended.

**Fix.** A lease that has ended begins again only with a new pulse.

**Cost.** Needless stalls are no likelier, but last longer. With steps of 0.7 s at every relay of eight hops, 14 runs of 30 have one, before and after, and they last 5.2 s a run, against 1.5.
With steps of 0.4 and 0.55 s there is none in 30 runs each.

**Test.** `test_a_home_that_becomes_starved_does_not_resume_a_stream_on_a_route_whose_lease_has_ended` in `tests/protocol/test_pulses.py`.
