# A gateway with a live replica answered `one_disk`

**Found by** a tester of the ledger, on real processes.

**How it showed.** A gateway lost its neighbour, was given `--trust-disk`, and got another neighbour over ten minutes later. Every start got 503 until a restart.

**The cause.** `Ledger.needs_a_second_disk` counted a retired panel, which has no streams and so is never given replicas.

**The fix.** It counts only the panels in use.

**The tests.** The third in `tests/protocol/ledger/test_waits_that_end.py`.
