# A new address erased a household's history, and a prefix kept its old name

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** A household gained a lower address, and `why --at` then said that it had received nothing. A prefix that passed to another household showed the former's name until it had traffic.

**The cause.** The history is kept by first prefix, and was asked only for today's. Names came from the last record.

**The fix.** A household's history is that of all its prefixes, and of any unlisted one that was recorded under its name. Names come from today's file.

**The test.** `test_a_household_whose_first_prefix_has_changed_keeps_its_history`, and the test after it.
