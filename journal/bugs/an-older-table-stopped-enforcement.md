# A table that 2.0.0 had left stopped all enforcement

**Found by** a tester of upgrades.

**How it showed.** A relay of 2.0.0 was killed and upgraded. Until it had caught up with its replicas, a stream with a grant of 1,000 kbps got 10,339.

**The cause.** A restarted relay keeps the old table, for its chain of own streams. The old chains had other priorities, which the kernel cannot change, so it refused all of the new rules.

**The fix.** The relay first asks `nft --check`, and replaces a table that it cannot build on.

**The cost.** One more run of `nft` at a start after a crash.

**The test.** `test_a_leftover_table_whose_chains_have_other_priorities_is_replaced_at_once`.
