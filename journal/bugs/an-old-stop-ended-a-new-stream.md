# A returning replica ended a stream with an old stop

**Found by** a tester of the ledger, on real processes.

**How it showed.** A gateway stopped `news`, lost its disk and its neighbour, and was given `--trust-disk`. Over ten minutes later `news` was started again. The neighbour's return stopped it.

**The cause.** A stop ends the retries of its start for ten minutes. `Streams._inherit` took any start with the same terms for a retry, and measured the ten minutes from the lost disk's uptime to the new disk's.
The model then showed a second way to the same loss. If the new disk's clock is behind, or the lost history has had a `--trust-disk`, the stopped row has the later claim and simply keeps the name.

**The fix.** A retry is known by its `asked_at`. Uptimes can only rule a retry out, and so can a run that has itself lasted for ten minutes. A stopped stream does not take its name from a confirmed one that was asked for later.

**What was tried.** Beginning a new era at every `--trust-disk` of an empty disk mended 294 of 300 stories, but not those whose lost history had eras of its own. It also had a follower denied in `test_gaps.py`, because a later empty disk then seemed older. Ordering by `asked_at` mends all 300.
Sparing a start from a stop that had come before any start failed four cases in `test_gaps.py`, which need that stop to hold.

**What is left.** If neither the home's clock nor `asked_at` shows that the new start is the later one, the stop still wins. That has an expected failure. A stop that came before any start still ends a stream that was begun in the first ten minutes of a run.

**The tests.** `test_a_stop_that_a_lost_disk_has_dated_ends_no_new_stream` in `tests/protocol/ledger/test_reused_names.py`, and `Reusing` in the model.
