# One damaged block broke the history, or had a whole year set aside

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** After one bad byte in an earlier minute, `worst` failed, as did `why --at` for later minutes. Nothing was logged.

**The cause.** The reader gave up at any block that it could not unpack. The writer noticed damage only in a period that it was adding to, and then set the whole file aside.

**The fix.** The reader leaves that period out and logs it. The writer leaves the block damaged, since a new one would give too low a mean.

**The test.** `test_a_damaged_block_costs_only_its_own_period_and_never_reads_as_less_traffic`.
