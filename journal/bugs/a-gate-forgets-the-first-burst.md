# A gate stopped a stream after 3 s, and not 15

**Found by** a tester of the clients and connectors.

**How it showed.** A radio listener who drew 96 kB every 6 s had eight streams in 48 s, and none for half of that time.

**Cause.** A newcomer's use was summed over the time since its first sample, which left out that very sample.

**Fix.** The sum is over the whole quiet time, and the threshold is scaled instead.

**Test.** `test_a_burst_within_a_households_first_sample_counts_for_the_whole_quiet_time`, in `tests/gate/test_household.py`.
