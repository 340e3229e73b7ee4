# A cut lost base packets behind a key frame

**Found by** a third reader of the fix for [the valley test](valley-test-failed-now-and-then.md).

**How it showed.** An obedient sender sent a frame of 120 kB, and was cut from 4,000 to 1,000 kbps 0.3 s later. It lost 13 base packets, and 53 after a frame of 216 kB.

**The cause.** The cut shortened the stream's queue from 250 kB to 64 kB with the frame still in it. The queue then refused every packet until it had drained that far.
It could also overflow when `tc` made the cut well before `nft` began to drop the upper layers.

**The fix.** The rate still falls at once, but the queue keeps its room until one of the checks, which come every 5 s, finds it nearly empty.
Cutting the rate later was considered, but that would let a greedy sender overload the air for longer.

**The cost.** The packets behind the frame come late: by up to 1.9 s after that cut. A sender that marks all as base and ignores the cut keeps the longer queue, which delays only itself.
An obedient one that uses all of its grant [stayed late for minutes, until that was mended too](a-stream-stays-late-after-a-cut.md).

**The test.** `test_a_cut_loses_no_base_packet_behind_a_key_frame_and_the_queue_shrinks_once_that_has_left` in `tests/radio/linux/test_enforcer.py`.
