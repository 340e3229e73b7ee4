# An offloaded burst loses its end

**Found by** a tester of the fix for [a slow stream's long queue](a-slow-streams-long-queue.md).

**How it showed.** A sender with a `match` kept to 80% of its grant, in bursts of 0.2 s. As single datagrams they all arrived. As one `UDP_SEGMENT` write each, as QUIC servers send them, half were lost.

**The cause.** The queue splits the packet, and takes all its segments before any leaves. So the queue's room bounds the burst, and not the class's 0.25 s.

**The fix.** Up to about 600 kbps, the shorter queue of that fix had caused it, so that fix was undone.

**What is left.** Above that rate the bug is older, and is open. A queue of 0.25 s would break the promise of 0.1 s. Keeping both needs the packet to be split before the queue, which has not been tried.

**The test.** `test_an_offloaded_burst_of_a_fifth_of_a_second_arrives_whole`, whose case of 2,000 kbps is an expected failure.
