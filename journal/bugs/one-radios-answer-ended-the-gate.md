# One radio's answer ended the gate at every start

**Found by** a tester of the stated limits, on real processes.

**How it showed.** A radio answered with `noSuchInstance`, or with a wrong length. The gate ended five times in 30 s, and a plan of 10 Mbps got over 70.

**The cause.** The SNMP library panics on such answers. A panic is not an `Exception`, and the poller caught only a list of errors.

**The fix.** Whatever the reading of one radio raises makes that radio unreadable, and its next poll connects anew.

**The test.** `test_no_error_in_reading_a_radio_ends_the_polling_or_quotes_the_radio`.
