# A VPN beside a download took the neighbours' shares

**Found by** a tester of the gate, with real packets.

**How it showed.** A household that wanted 9 Mbps of an equal share of 10 got 3.

**Cause.** UDP beside any TCP counted as a call. It had an equal share as its own rate, and a whole turn besides.

**Fix.** Where UDP fills a share, its rate, its turn and the other traffic's turn add up to one share. That household now gets 8.9 Mbps. See [the design](../one-share-for-each-household.md).

**Test.** `gate/test_max_min.py::test_a_vpn_beside_a_download_takes_one_share`, and the random trees.
