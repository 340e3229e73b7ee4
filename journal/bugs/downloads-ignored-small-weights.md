# Downloads ignored weights under 1

**Found by** a tester of the gate, with real packets.

**How it showed.** The weights 0.25, 0.5 and 1 got 0.75, 0.74 and 1.04 Mbps.

**Cause.** HTB sends at least a frame in a turn, and a download's turn at those weights was shorter.

**Fix.** On such a link all downloads give up less to films, so that no turn is under a frame. See [the design](../one-share-for-each-household.md).

**Test.** `gate/test_max_min.py::test_downloads_share_by_their_weights`.
