# About 1,000 radios used up the gate's open files

**Found by** a tester of the stated limits, on real processes.

**How it showed.** With 1,100 of the 2,000 radios that are allowed, a plan of 10 Mbps got 100.

**The cause.** Each radio has a socket. The relay raised its limit on open files, and the gate did not.

**The fix.** The gate raises it too.

**The test.** `test_a_gate_whose_token_is_rejected_says_so_and_has_a_file_for_each_radio`.
