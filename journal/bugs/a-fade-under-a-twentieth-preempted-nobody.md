# A fade to under a twentieth preempted nobody

**Found by** a tester of the gate's fixes.

**How it showed.** A bridged link with `mbps = 20` faded to 0.4 Mbps. A stream with a base layer of 500 kbps stayed `active`, and lost 25 to 47% of its base packets.

**The cause.** No link was learned as under 5% of its figure.

**The fix.** While running base layers go on losing packets, the link may fall to 65% of their rate, which preempts some. It falls no further once none runs, and never under 64 kbps.

**The cost.** The climb back is longer. As in any fade that only losses show, the link is tried again after 10 to 120 s, and each try loses base packets for some seconds.

**The test.** `tests/radio/capacity/test_deepest_fades.py`.
