# No cap was answered while caps kept coming

**Found by** the survey of `60a44b9`.

**How it showed.** With a cap every 0.3 s on one stream, the first waited until they ceased.

**The cause.** An answer waited for the stream's newest write, which always moved on.

**The fix.** A cap that finds its stream's write under way waits for that commit, and is then written together with the others that have come.

**The cost.** Up to one more commit for such a cap.

**The test.** `test_a_cap_is_answered_while_other_clients_keep_capping_the_same_stream`.

A second reader found that the wait [could reorder caps](a-waiting-cap-lost-its-place.md).
