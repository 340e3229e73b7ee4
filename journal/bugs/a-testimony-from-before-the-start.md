# A start was admitted on a testimony from before it was sent

**Found by** a tester of the fix for [a dead relay that held up every start](a-dead-relay-held-up-every-start.md).

**How it showed.** An unheard neighbour's link faded, and 0.6 s later a start was sent that no longer fitted. In 2 runs of 9 it was admitted, the channel was at 114%, and a stream was evicted when the loss ended.

**Cause.** A testimony counted for any start, also for one that came later. On fast hops that start had its `ok` in 0.1 s, before the next inquiry.

**Fix.** Where a link relies on testimony, a start reserves nothing for its first 2 s and one hop. By then every testimony that still counts was asked for after it came.

**Weighed.** Voiding the testimonies whenever a start comes is quicker for one start. But a steady run of starts would then keep all of them waiting, and the guard would have to be told the age of its receiver's testimonies.

**Test.** `test_a_start_is_not_admitted_on_a_testimony_from_before_it_was_sent`.

**Cost.** A start beside a silent relay takes up to 2.2 s longer.
