# An outage of the server or the path lifted an operator's cap

**Found by** a tester of the origin. The server behind the origin was down for 25 s, or the path for 60 s. The player went on afterwards, with no cap.

**Cause.** A household that fetched nothing for 15 s had left. Failed requests did not count, and after a break TCP stays silent for about as long again.

**Fix.** Nobody's silence counts while the server answers nobody, for up to ten minutes. After a stall, it does not count for as long as the stall lasted, up to TCP's two minutes.

**Cost.** A viewer who leaves during an outage keeps its airtime that much longer.

**What a tester of the fix found.** One slow title kept every departed viewer's stream, so now only households that have asked since the outage began are spared. A short second break cancelled the grace of a long one, so it now prolongs it. That grace also let a closed player hold up its home's next screen, and now gives way to one. The next tester hung the server in the middle of a segment, so a viewer now also counts as held while its answer waits for the source.

**Test.** `tests/video/test_kept_places.py`.
