# `worst --count 1` said that no link was full

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** A link with many households had been full for 5 s, and another for a minute. With `--count 1`, neither was listed.

**The cause.** The ranking was cut to its length before the links with under 10 s were dropped.

**The fix.** They are dropped first.

**The test.** `test_a_crowded_link_that_was_full_for_a_moment_does_not_hide_one_that_counts`.
