# One pause of the home stalled a client's senders for 26 s

**Found by** a tester of every promise, at `7ae0cc0f`. 700 streams, 60 new ones, and a pause of 1.5 s.

**Cause.** The silence was taken for a full link, and the pace of the new subscriptions never rose.

**Fix.** It rises by 30% with each heartbeat that has met no queue, and falls back with one that has.

**Test.** `tests/client/test_feed.py`.

**What a second tester found.** Behind 256 kbps the quickening overshot, and every new connection did so again. Only the first paced connection quickens now. Behind 64 kbps, 500 streams never settle, as before.

**Open.** A third tester found that a second such pause is slow again, since a connection that has settled does not allow the next to quicken.
