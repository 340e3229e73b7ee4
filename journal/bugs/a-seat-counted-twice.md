# A start was refused for a seat that was counted twice

**Found by** chaos run 5600468.

**How it showed.** In chaos seed 5600468 a start waited beside a paused relay, and was refused just after that resumed, at a base load of 0.819.

**Cause.** The relay beyond the break still kept a stream's seat on the link back, and the stream had its seat on the link itself again. Both counted, and the start was past its time, so it was refused at once.

**Fix.** Such a seat on the link back is no reason to refuse. It still keeps its airtime until it is dropped, so the start may have to wait for that.

**Test.** The trial 5600468 in `tests/lab/chaos/test_past_failures.py`.
