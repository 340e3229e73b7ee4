# A hop's spare time went stale, and put off a stall

**Found by** a second reader of the fix for [faults in a row](faults-in-a-row.md).

**How it showed.** Eight hops slowed from 2 to 170 ms, and a stream then started on them. Crashes in a row were reported after 3.75 s.

**Cause.** A quick hop adds the time that it saves to each lease. But a hop that loses nothing was never measured again, so it went on adding time that it no longer saved.

**Fix.** A quick hop is probed when a route's first pulse crosses it, and again and again for as long as the last round trip contradicts the estimate. A hop that slows later makes the pulses look late, which the lease counts already.
That evidence fades by the drift that is allowed for clocks, a thousandth, so the hop is also probed every 20 s. The lease has the 20 ms to spare.

**Cost.** A poll and its answer every 20 s on each quick hop that carries pulses, and at most one a second for new routes.

**Test.** `test_crashes_in_a_row_stall_the_sender_within_3_s_although_its_hops_were_quick_before_it_started` in `tests/protocol/test_pulses.py`.
