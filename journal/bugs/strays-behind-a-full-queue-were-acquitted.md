# Strays that kept a queue full were sometimes never found

**Found by** CI, where a simulated test failed now and then.

**How it showed.** `test_strays_that_keep_a_queue_full_between_them_are_found` ended with a queue of 0.39 s. With 40 seeds for its jitter, three runs failed.

**Cause.** The run was not repeatable, since a link's households were a set, in the order of their addresses in memory. And a full queue leaves little room for trains, so their scores vary by about 1.3. Sixty tests then often fell short of the odds that convict, which counted as an acquittal.

**Fix.** Households are kept in a fixed order. The odds that convict fall to a third of their logarithm as tests go on, which is safe now that a conviction is tried again every 25 s. Of 100 seeds, one still had not found all six strays after 70 s, and one ended with a queue of 101 ms.

**Test.** That test, which now gives the same run every time.
