# A crash was reported late after bad air had ended

**Found by** a tester of the core, on real processes.

**How it showed.** The last of seven hops of 150 ms lost half its datagrams for 30 s, and was then clean. Its far end was killed 4 s later, and the sender stalled after 3.65 s, and not 3.

**Cause.** Lost datagrams earn a neighbour up to 1.5 s more before it is given up, and that fades over half a minute. Only fast hops leave so much of the 3 s.

**Fix.** A slow hop's allowance is at most what eight such hops leave, which is 0.7 s. The first fix did that only once the link had lost nothing for 2.5 s. A tester of it let the link go back to a loss of 5%, and 3 of 15 crashes were still reported late.

**Cost.** In 23 simulated minutes at each rate, a slow link that lost 80% of its datagrams stalled its stream 27 times, where it had not before. At 30, 50 and 70% it never did.

**Test.** `tests/protocol/test_stalls_after_bad_air.py`.
