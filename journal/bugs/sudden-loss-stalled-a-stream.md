# Sudden heavy loss stalled a stream on slow hops

**Found by** a reader of [the lease](a-lease-ends-on-a-whole-route.md).

**How it showed.** When eight hops of 170 ms began to lose 40% of their datagrams, 6 runs of 100 had a stall.

**Cause.** It was not the lease, as had been thought. In all six a neighbour was declared silent: only two probes can be answered within the timeout, and more were sent only once the link was known to be lossy.

**Fix.** An overdue neighbour on a slow link with streams is always probed four times in a round trip.

**Result.** No run of 200 stalls. At 50% loss, 4 of 60 do, against 24. Some loss always does, since [silence must count as a break](../../docs/protocol.md#proved-limits).

**Cost.** Twice the probes, for up to 0.6 s after a heartbeat is lost.

**Test.** `test_a_stream_runs_on_when_eight_slow_hops_begin_to_lose_40_percent_of_their_datagrams` in `tests/protocol/test_pulses.py`.
