# A relay that has skipped a release does not notice its old neighbour

**Found by** the check from outside.

**How it showed.** In the run `neighbours-with-no-common-format`, a relay was restarted as a build that shares no wire format with its neighbour. The neighbour halved its link. The new relay called itself healthy and took the whole channel, which stayed at 130%.

**The cause.** A relay leaves its epoch out of its datagrams once a neighbour has shown that it knows it. That neighbour's new run can never be verified, so the epoch stays out, and without it the new run cannot check the MAC. It counts the datagrams as `unverified`, and not as `incompatible`. The older tests missed it because they put the epoch into every foreign datagram.

**The fix.** A relay already sends its epoch again when it reads a datagram from another epoch of a neighbour. It now does so when it can only authenticate that datagram. Its first challenge then tells the new run what it speaks.

**The cost.** Ten bytes in each datagram to a neighbour that cannot be read.

**The test.** `tests/protocol/transport/test_skipped_release.py`, with each pair of ends in earshot, after outages of 0.5 to 50 s, and with the audit's check for overload.
