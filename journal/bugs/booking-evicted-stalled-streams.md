# A booking evicted streams that were stalled when it was made

**Found by** a tester of the operator's tools.

**How it showed.** Next week's meeting was booked during an outage or a restart. Four streams then stayed preempted.

**The cause.** It was judged against the radio's last survey, which has only the links that are up.

**The fix.** It is judged against every stream that the relay has admitted, carries or is deciding on. After a restart it waits until the relay knows them all.

**The test.** `test_a_booking_is_judged_against_a_stream_whether_or_not_it_runs` in `tests/daemon/test_judged_bookings.py`.
