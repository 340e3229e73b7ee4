# One old receipt blocked a lone gateway that had recovered

**Found by** a tester of the ledger, on real processes.

**How it showed.** A gateway with `one_disk` lost its disk, and was recovered by `--trust-disk` or `--new`. An old sender then showed its receipt. Listings, unknown names and plain starts got 503 from then on, also after a restart.

**The cause.** The receipt named a panel of the lost disk with no replicas. Only `--trust-disk` can take such a panel over, and that had been used before the panel was known.

**The fix.** A disk that the operator has vouched for, or that has had every stream, takes such a panel over by itself, exactly as `--trust-disk` would. A restored backup is neither, and still waits.

**What is left.** A receipt whose panel has replicas still makes the home wait for those. The status names them.

**The tests.** The first two in `tests/protocol/ledger/test_waits_that_end.py`.
