# A gate that its relay rejected shaped nobody, and said nothing

**Found by** a tester of the stated limits, on real processes.

**How it showed.** The token's file was changed, and only the gate restarted. No plan held, and its log was empty.

**The cause.** Every error of a report was suppressed, and the lease then ran out unremarked. So it did when the kernel was slow, or a queue was disturbed. `airfare_gate_up` stayed 1 while the gate reported that it shaped nothing.

**The fix.** The one function that renews the lease names the reason whenever it has run out. That goes to the log and into the gate's report, from which `doctor` and the metric take it.

**The test.** `test_a_gate_whose_token_is_rejected_says_so_and_has_a_file_for_each_radio`.
