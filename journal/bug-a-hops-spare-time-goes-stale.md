# A hop's spare time went stale, and put off a stall

**How it showed.** Eight hops slowed from 2 to 170 ms, and a stream then started on them. Crashes in a row were reported after 3.75 s.

**Cause.** A quick hop adds the time that it saves to each lease. But a hop that loses nothing was never measured again, so it went on adding time that it no longer saved.

**Fix.** A quick hop that carries pulses is probed every 3 s.

**Cost.** One small probe and its answer in that time. For about 10 s after such a change, a new route's lease is still too long.

**Test.** `test_crashes_in_a_row_stall_the_sender_within_3_s_although_its_hops_were_quick_before_it_started` in `tests/protocol/test_pulses.py`.
