# A preempted stream resumes into the air of a silent rival

**Found by** a tester of the fixes for pending starts. It is still open.

**How it shows.** A fade preempts a stream. Its relay then loses the datagrams of the rival that runs. After 5 s the stream resumes, and the channel is at 120% until a datagram gets through.

**Cause.** A silent neighbour's advertisement stops counting, and only starts and upper layers leave air for it. [Admitted streams are not held back](../docs/budgets.md#beside-a-silent-neighbour), because the neighbour may be dead.

**What was weighed.** Holding the stream for the neighbour's last base load would keep it preempted for 20 s beside a dead relay, although it fits.
Holding it for a live neighbour's [usage](../docs/budgets.md#asking-the-others) needs the ranks of that neighbour's streams, which no testimony gives. Without them, two preempted streams would wait for each other. Neither was built.

**Test.** `test_a_preempted_stream_does_not_resume_into_the_air_of_an_unheard_rival` is an expected failure.
