# A stop of an abandoned stream was not merged

**Found by** a tester of the fix for [two histories](two-histories.md).

**How it showed.** A `DELETE` of a stream that was already `abandoned` was confirmed. The stream went on in the other history, even after the merge.

**The cause.** The record kept its cause, and an abandonment does not stop a stream in another history.

**The fix.** A requested stop takes that cause away, and is stamped as a change.

**What it cost.** Such a `DELETE` needs a commit, and the stream no longer shows why it had ended.

**Test.** `test_a_stop_of_a_stream_that_was_abandoned_already_holds_in_the_other_history`.

**The other way round,** a merge ignored the other history's stop if the ledger had the stream as abandoned. The copy with the stop was overwritten, and the stream went on in a third history.
A requested stop now replaces an abandonment in a merge too (`test_a_stop_holds_in_a_third_history_although_the_one_that_merged_it_had_abandoned_the_stream`).
