# A slow stream's queue is longer than 0.1 s

**Found by** the check from outside.

**How it showed.** In the run `packets-held-to-a-grant`, packets waited for 0.11 s at a grant of 1,000 kbps, and for 0.22 s at 500.

**The cause.** The queue always has room for ten frames, for the sake of TCP.

**It is open. A fix was tried and undone.** The queue had room for 0.1 s, or for two frames of the interface's MTU if that was more. That kept the promise down to 230 kbps, and CUBIC and BBR still got their whole grants.
But a tester of that fix found that it [lost half of an offloaded burst](an-offloaded-burst-loses-its-end.md) at 300 and 500 kbps, which had arrived whole. Loss is worse than delay.
Room for one frame was tried too, and CUBIC then got 73% of 200 kbps at a round trip of 150 ms. Under 115 kbps even one frame takes over 0.1 s.

**The test.** `test_a_slow_streams_queue_holds_a_tenth_of_a_second` is an expected failure. `test_a_slow_streams_queue_holds_ten_frames` checks the bound that is kept.
