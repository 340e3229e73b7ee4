# Viewers got video with no stream

**How it showed.** While a relay that enforces grants was down, each new viewer got 2.5 Mbps. A household that had watched earlier got a held 200 in
place of the 503 for no path.

**Cause.** The early start did not ask whether the relay was up. A household stayed marked as admitted after its stream had ended.

**Fix.** There is no early start while the relay is in trouble, and the mark ends with the stream.

**Cost.** The origin takes up to 5 s to notice that its relay is down, and starts early until then.

**Tests.** The tests of bytes with no stream in `tests/video/test_streams.py`.

A second reader added an expected failure for the 5 s until the origin knows that its relay is down, in which a new viewer still gets video.
