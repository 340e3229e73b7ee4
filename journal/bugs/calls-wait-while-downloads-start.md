# A call waits while downloads start

**Found by** a tester of the fix for [the pace](the-pace-is-faster-than-the-radio.md). It is older than that fix.

**How it showed.** Four downloads started together through a gate, toward a 6 Mbps link on the second hop. A call waited up to 3 s at first, and was late now and then for about 15 s.

**The cause.** Until a household has a stream, its download has no grant. Beyond the gateway, neither has a call, so they share one queue, which holds 1,000 packets on a kernel with no fq_codel.

**The fix.** A later relay puts packets that a gate has marked EF in the class for small packets, whose 10% was unused there. Nobody else's EF gets that far: it is cleared where it enters the mesh, or comes from a neighbour that does not shape.
Beyond that share the class goes after upper layers, so households cannot harm a picture with many calls.

**The test.** `test_a_call_does_not_wait_behind_downloads_that_are_starting`.
