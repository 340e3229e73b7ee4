# A stream that was cut off stayed active, and ended at the gateway

**Found by** the survey of `60a44b9`.

**How it showed.** When the gateway lost its route to a household, the stream stayed `active`. That happened behind a PPPoE, WireGuard or LTE uplink, and behind any uplink if the household's address was public.

**The cause.** The address then matched the default route, which looks like the end of the mesh. The rule against that covered only private addresses, and only default routes with a gateway's address.

**The fix.** The rule covers any default route, and the halves that VPNs use for one. A relay also remembers the public prefixes that it has routed into the mesh or to a LAN, and saves them, since it may restart while the household is away.
Remembering only the destinations of running streams would have admitted a new stream to a household that is already cut off.

It reads the whole routing table at most every 10 s. A prefix that really moves to the internet stays unreachable until the operator deletes its line. A public address for which a relay has never had a route, or whose record was lost with the disk, cannot be
told from the internet, unless it is in one of the gate's pools or has an `unreachable` route.

A second reader added an expected failure for that last case, `test_a_public_address_that_was_cut_off_before_the_gateways_first_start_is_unreachable`.

**No fix is possible for that test.** In one history 44.1.7.2 is a household whose relay has been off since before any other started. In the other it is a server on the internet that takes uploads and answers nothing, like the test's 9.9.9.9.
Every running relay has the same routes, disk and datagrams in both, so waiting or asking a neighbour shows nothing, and a probe of the address goes unanswered in both. One start must be refused and the other admitted.
Only the operator knows, and can say so with an `unreachable` route. After a lost disk the neighbours may remember the prefix, but asking them has not been built.

**The test.** The first two in `tests/radio/linux/test_cut_off.py`, and `test_a_household_that_has_lost_its_route_is_not_taken_to_be_on_the_internet` in `tests/radio/linux/test_radio.py`.
