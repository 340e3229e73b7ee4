# A proxy on two ports gives one address two streams

**Found by** a tester, who sent the headers of the documented nginx settings.

**How it showed.** One screen came by http and another by https. Their address had two active streams, and so two shares.

**Cause.** The server's port is part of what names a household, since a stream's `match` picks out its packets by that port, and can name only one.

**What was tried.** With the port left out of the name there is one stream, but it matches only the port that came first. The origin does not pace what a relay shapes, so the other screen would be held to no grant and be sure of none, which is worse.
A `match` with no port would take in the household's downloads from the gate as well.

**The fix.** The port no longer names a household. Its stream matches the port that it fetches from, and is replaced by one with no port once it fetches from a second.
That takes in the household's own TCP downloads, but only in this rare case, and they then share one queue with its films as they would with no shaper. The origin does not cap such a stream, so the downloads can borrow.
A `match` with several ports would be exact, but would change the API, the wire format and the ledger.

**Test.** `test_an_address_has_one_stream_for_all_its_packets_although_its_proxy_listens_on_two_ports` in `tests/video/test_one_household.py`.
