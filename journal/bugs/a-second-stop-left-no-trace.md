# An operator's stop left no trace after the sender's own

**Found by** a tester of the origin.

**How it showed.** The origin stopped a stream as it restarted. The operator then stopped that name and got `ok`, but the household played on.

**The cause.** The row still said `by_asker`, so the origin took the stop for its own.

**The fix.** A stop with no asker is a fact of its own, which is committed before its `ok` and overrules `by_asker`. That costs one commit for such a second stop.

**The test.** `test_an_operators_stop_shows_although_the_streams_own_asker_has_stopped_it_first`.
