# A step of the sender's clock counted as time spent waiting

**Found by** a tester of the core.

**How it showed.** A stream that was retrying while its clock stepped forward outranked older streams.

**Cause.** Each attempt sent the present wall clock beside the old `asked_at`.

**Fix.** The library ties each `asked_at` to the monotonic clock at its first start.

**Test.** `test_a_step_of_the_clock_between_two_starts_of_a_stream_is_no_time_spent_waiting`.
