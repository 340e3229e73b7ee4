# A start under an abandoned name evicted a running stream

**Found by** a tester of the ledger, on real processes.

**How it showed.** A home restarted while a neighbour was off, and abandoned a stream. Its name then got 404. A new start of that name and ladder on a full link got `ok` and the old rank, and preempted another stream.

**The cause.** Such a stream is only hidden, because a second box may be serving it. `Book.start` took any start with the same terms for its sender's return, and revived it before numbering or judging anything. A cap or a revision from anybody did the same.

**The fix.** A start never revives a stream. It is judged, and makes a new row. A cap or a revision revives one only with its receipt, and otherwise gets 404 as a look at the name does.

**The tests.** The first two in `tests/protocol/ledger/test_reused_names.py`. The model's judge now checks after every request that no hidden stream has come back unasked, and `Reusing` aims at that.
