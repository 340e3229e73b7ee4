# The largest ledger was never recovered, and takes too much memory

**Found by** the survey of `60a44b9`.

**How it showed.** With 4,000 sessions of the largest size, a home with an empty disk took 14 s to answer, and reached 215 MB. With 8,192, half of them stopped, it never answered at all, in the simulator too.

**The cause.** A replica sent its whole copy at once. Past about 4,000 datagrams, the home dropped part of each attempt, and asked for all of it again.

**The fix.** A ledger is sent 1,024 datagrams at a time. In the simulator, with hops of 150 ms, the largest is recovered and written back in under 5 s.

**What is left.** The memory. The home has 112 MB when it has recovered 4,000 such sessions, and passes the service's 200 MB as they resume. No one table takes most of it: each role keeps its own decoded copy
of a ladder of 32 layers. Sharing those was not tried.

**Tests.** `test_an_empty_home_recovers_a_ledger_that_takes_more_datagrams_than_it_can_queue` in `tests/protocol/ledger/test_waits.py`, and, as an expected failure, `tests/daemon/test_large_ledger.py`.
