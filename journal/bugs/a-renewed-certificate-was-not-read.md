# A radio's renewed certificate was never read

**Found by** a tester of operators' files and radios, with made-up radios.

**How it showed.** `airfare radios` passed, but the gate still distrusted the radio 25 s after a reload.

**The cause.** The gate read `ca_file` once.

**The fix.** It reads the file again after each failure of trust.

**The test.** `test_a_renewed_ca_file_is_read_at_the_next_poll`.
