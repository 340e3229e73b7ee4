# A repeated stop was confirmed while only one disk had it

**Found by** the developer of the store, with a tester's load on two disks.

**How it showed.** With the first disk read-only, a stop got 503. After a restart the same stop got 200, and the stream ran again once the second disk was lost.

**The cause.** The failed write had reached the second disk. The start read that copy, and the ledger takes what it reads for saved. A first guess was a 404 for a start that only an absent disk had, which a test refuted. A seeded search in simulated time found the real case.

**The fix.** While the copies that a start has read may still differ, a change gets 503 in place of 200.

**The test.** `test_a_change_that_only_one_of_two_disks_has_is_not_confirmed_after_a_restart` in `tests/daemon/test_restored_relay.py`.
