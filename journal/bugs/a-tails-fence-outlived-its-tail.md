# A tail's fence outlived its tail

**Found by** the long run of households. A relay was stopped for 40 s, and its neighbour learned 3.8 Mbps for the tail through its router, from a queue that an upload had caused. Downloads stayed at a third after the relay was back.

**Cause.** A fence stood for as long as its destinations counted as busy, which is 20 s.

**Fix.** A link that is not stated has no fence while its first router is a neighbour.

**Left.** A queue that ends by chance during a trial is still believed.

**Test.** The first in `tests/radio/linux/plain/test_link.py`.
