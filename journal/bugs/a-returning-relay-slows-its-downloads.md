# A returning relay slows its downloads

**Found by** [the soak](../a-long-run-against-no-shaper.md), in seed 5. It is open.

**How it shows.** A village's relay is killed for 45 s while its households download and upload on a link of 20 Mbps. The relay before it is paused again and again, for up to 3 s. When the dead one returned, the downloads got 11, 5, 8, 9, 12 and 14 Mbps in the next seconds.

**Cause, in that run.** The upload filled the queue of the way back. After a pause, a trial began with a rate that was averaged over the pause, 10.8 Mbps. The returning relay then shaped the upload, the delay vanished, and 7.8 Mbps was believed. The tail's fence was lifted, but its limit still cut the grants.

**Tried, and not kept.** No trial began within 0.5 s of a gap of over a second in the readings, and a tail forgot its limit once its router was a neighbour again. Three of four real runs still dipped, to between 2 and 4 Mbps, against one of four before. Those cores were also busier. So there is another cause, which is not traced. The dip outlasts the tail, so the gate's ladders are the next place to look.

The fifteenth for 45 s of seed 5 did not recur in any of these eight runs.

**Tests.** Two expected failures in `tests/radio/linux/plain/test_link.py`, and the last in `tests/radio/capacity/test_autorate.py`.
