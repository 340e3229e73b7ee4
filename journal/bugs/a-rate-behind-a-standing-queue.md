# A sender kept its rate behind a standing queue of 1.15 s

**Found by** a tester of every promise, at `7ae0cc0f`. It applied a cut after 2.07 s, and stalled 3.2 s after a death.

**Cause.** Only a connection's first heartbeat had to be under 0.8 s old. Later ones renewed the rate up to an age of 1.25 s.

**Fix.** No older heartbeat renews it.

**Test.** `tests/client/test_feed.py`.

**What a second tester found.** At a round trip of 0.6 s, retransmissions then stalled a sender three times a minute. So old heartbeats renew the rate until they have been old for 1.5 s. A cut in that time can still be 0.2 s late.
