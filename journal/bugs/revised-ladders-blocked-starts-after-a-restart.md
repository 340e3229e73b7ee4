# After a restart, revised ladders blocked all starts

**Found by** a tester of the ledger, on real processes.

**How it showed.** A home remembered 5,100 streams that had been revised to one ladder of 32 layers. It took starts until it restarted, and then answered `busy`.

**The cause.** The bound on memory counts ladders by identity, and a copy shared only the ladders of starts.

**The fix.** A copy shares the ladders of revisions too.

**The tests.** The fifth in `tests/protocol/ledger/test_waits_that_end.py`.
