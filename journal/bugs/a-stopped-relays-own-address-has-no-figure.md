# Streams to a stopped relay's own address get 10 Gbps

**Found by** a tester of the gate, at `77595070`. Two had 4,000 kbps each on a link of 3,000.

**Cause.** Only routes with a gateway are matched to stopped relays.

**Fix.** None was tried.

**Test.** None.
