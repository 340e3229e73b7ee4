# A follower was told `stopped`, and the stream then ran

**Found by:** not recorded.

**How it showed.** A home restarted with a start that it had saved and not answered. Someone followed the stream, its sender's retry had it judged afresh, and it was admitted. The follower had been told `stopped`, which is final.

**The cause.** The home issued that grant as the judgement began, so that the relay's shaper would forget the stream. Followers get the same grants.

**The fix.** The stream stays `stalled` until the start is decided. `stopped` goes out only once a refusal is saved. That costs nothing.

**The test.** `test_the_follower_of_a_start_that_is_judged_afresh_is_told_stopped_only_if_that_is_refused`.

**A third reader** found that it still happened if the fresh judgement ended undecided. The sender was told to ask again, its follower was told `stopped`, and the next retry was admitted.
Such a start now goes back to being a recovered stream, and the next retry has it judged again (`test_nor_is_it_told_stopped_when_that_start_is_dropped_undecided`). If its sender has gone, it takes only free air, and is abandoned like any other.

**Since then,** [a start that anyone has followed is never judged afresh](listed-and-then-refused.md), and the second fix has gone. `test_the_follower_of_a_recovered_stream_is_not_told_stopped_when_its_start_is_repeated` replaces both tests.
