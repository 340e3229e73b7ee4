# A fade behind a radio with a short queue is never learned

**Found by** a tester of the gate, at `77595070`. A link of 20 Mbps fell to 1.5, with a queue of 15 kB. For 200 s a fifth of the base packets were lost.

**Cause.** The wait cannot stay over 80 ms, and small probes fit into a queue that counts bytes.

**Fix.** None was tried. It needs the receiver's counts, or probes of full size.

**Test.** None.
