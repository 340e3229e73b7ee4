# A slow stream's queue is longer than 0.1 s

**Found by** the check from outside.

**How it showed.** In the run `packets-held-to-a-grant`, packets waited for 0.11 s at a grant of 1,000 kbps, and for 0.22 s at 500.

**The cause.** The queue always had room for ten frames, for the sake of TCP.

**The fix.** It has room for 0.1 s, or for two frames if that is more. Forwarded CUBIC and BBR still got their whole grants, from 50 to 1,000 kbps, at round trips of 30 and 150 ms.
So short a queue would refuse every jumbo frame and every offloaded packet. So the relay reads the interface's MTU at each check, and a queue splits any packet that is longer than itself.

**What is left.** Under 230 kbps, two frames take over 0.1 s. Room for one was tried, and CUBIC then got 73% of 200 kbps at a round trip of 150 ms. Under 115 kbps even one frame takes longer.

**The tests.** `test_a_slow_streams_queue_holds_a_tenth_of_a_second`, whose case of 200 kbps is an expected failure, and `test_a_slow_streams_short_queue_takes_jumbo_frames_and_offloaded_packets`.
