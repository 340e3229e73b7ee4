# A stream that had just been started could not be listed while its home could save nothing

**Found by** a reviewer of the fix for [starts that were listed and then refused](listed-and-then-refused.md).

**How it showed.** A stream was started with `curl`, and its home's only replica died. The listing got 503 until the replica was back.

**The cause.** A home saves that a stream has been shown before it lists it, so that no retry with `unanswered` can withdraw it. It did so for every start, even one whose sender never says `unanswered`.

**The fix.** A start that does not say `unanswered` is saved as shown from the beginning.

**The cost.** A sender that says `unanswered` only in its retries is no longer judged afresh after a crash, if its first attempt was saved. It evicts nobody, and gets 503 until there is room. The API has always asked for the same request in every attempt.

**The test.** `test_a_stream_that_nobody_follows_is_listed_although_its_home_can_save_nothing[plain]`. Its case `unanswered` is still expected to fail.
