# A call waits while downloads start

**Found by** a tester of the fix for [the pace](bug-the-pace-is-faster-than-the-radio.md). It is older than that fix.

**How it showed.** Four downloads started together through a gate, toward a 6 Mbps link on the second hop. A call waited up to 3 s at first, and was late now and then for about 15 s.

**The likely cause.** Until a household has a stream, its download has no grant. Beyond the gateway, neither has a call, so they share one queue, which holds 1,000 packets on a kernel with no fq_codel.

**It is open.** No fix was tried. One would give packets that a gate has marked EF their own class at every relay.

**The test.** `test_a_call_does_not_wait_behind_downloads_that_are_starting` is an expected failure.
