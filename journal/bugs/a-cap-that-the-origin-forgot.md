# The origin left a cap in place that it thought had failed

**Found by:** not recorded.

**How it showed.** A cap took effect, but its answer was lost in an outage of over 30 s. The viewer wanted the old rate again by then, and stayed capped.

**The cause.** The origin sent a cap only if it differed from the last one that had been answered.

**The fix.** After a cap with no answer, it sends the present one, whatever that is. That costs one request.

**The test.** `test_a_cap_that_had_no_answer_is_lifted_when_it_is_no_longer_wanted`.
