# One stream's unknown cause stalled all of a program's streams

**Found by** a tester of the operator's tools.

**How it showed.** With the library of 3.0.0 beside a later relay, a healthy stream had a rate under 5% of the time.

**Cause.** A new value of `dead_end` made the whole bulletin undecodable, and the library dropped its connection.

**Fix.** The library falls back on the parts that it knows. An unknown state gives no rate. The library of 3.0.0 cannot be changed, so it has an upgrade step.

**Test.** `tests/client/test_decoding.py`, and `test_a_cause_that_a_later_relay_has_added_stalls_no_other_stream`.
