# A link that failed one way was reported after 3.27 s

**Found by** the survey of `60a44b9`.

**How it showed.** On eight hops, with a last link that failed only in the stream's direction.

**Cause.** The receiver waited a whole timeout, and the transmitter, once told, waited another 0.6 s.

**Fix** (`transport/peer.py`). The receiver says at once that it has given up, and a transmitter with streams on the link believes it at once. It takes 2.66 s.

**Test.** The first in `tests/protocol/test_late_stalls.py`.
