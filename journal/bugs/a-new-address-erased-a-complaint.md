# A new address erased a household's history, and a prefix kept its old name

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** A household gained a lower address, and `why --at` then said that it had received nothing. A prefix that passed to another household showed the former's name until it had traffic.

**The cause.** The history is kept by first prefix, and was asked only for today's. Names came from the last record.

**The fix.** A household's history is that of all its prefixes. Names come from today's file.

My first fix also gave it any unlisted prefix that was recorded under its name. A tester of the gate then had one Smith leave, and the other was given that one's past. Such periods are now left out as unknown.

**The test.** `test_a_household_whose_first_prefix_has_changed_is_not_said_to_have_been_idle`, and the test after it.
