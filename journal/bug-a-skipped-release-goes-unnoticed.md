# A relay that has skipped a release does not notice its old neighbour

**How it showed.** In the run `neighbours-with-no-common-format`, a relay was restarted as a build that shares no wire format with its neighbour. The neighbour halved its link. The new relay called itself healthy and took the whole channel, which stayed at 130%.

**The cause.** A relay leaves its epoch out of its datagrams once a neighbour has shown that it knows it. That neighbour's new run can never be verified, so the epoch stays out, and without it the new run cannot check the MAC. It counts the datagrams as `unverified`, and not as `incompatible`. The older tests missed it because they put the epoch into every foreign datagram.

**It is open.** No fix has been tried. The epoch could be sent to any neighbour that is unreadable.

**The test.** `tests/protocol/transport/test_skipped_release.py` is an expected failure.
