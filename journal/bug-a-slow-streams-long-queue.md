# A slow stream's queue is longer than 0.1 s

**Found by** the check from outside.

**How it showed.** In the run `packets-held-to-a-grant`, packets waited for 0.11 s at a grant of 1,000 kbps, and for 0.22 s at 500.

**The cause.** The queue always has room for ten frames, for the sake of TCP.

**It is open.** No fix has been tried. A shorter queue may keep TCP under its grant.

**The test.** `test_a_slow_streams_queue_holds_a_tenth_of_a_second` is an expected failure.
