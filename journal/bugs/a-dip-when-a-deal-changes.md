# Utility dips when a deal must change in a steady state

**Found by** the survey of `60a44b9`, which listed it as already known. Who first saw it is not recorded.

**This is not mended.** `test_utility_does_not_dip_when_a_wobble_stops` and `test_utility_does_not_dip_when_a_constant_link_wobbles_once_by_half_a_percent` are expected failures.

**How it shows.** Two streams share a link, and only one can have its upper layer. The link stops wobbling, or a constant link falls by 0.5%. Utility is then zero for up to about a second, in a steady state that is over 30 s old.

**Why no design can mend it.** In the second test the better layer fits at 4.22 Mbps and not at 4.199. While the link is constant, the 5% demands that layer. After the step, the 95% demands that it stops. The other stream's layer does not fit beside it,
so it may begin only once the first sender has slowed down. Senders hear their grants over a network, at times that the relays cannot fix, so there is a moment in which neither layer is sent, or one in which both are. We choose the first.
[The same argument](../deals-that-survive-a-wobble.md#a-wobble-that-stops) covers a wobble that stops, as in seed 913205990.

Seed 910604872 could be mended by a smaller margin for wobble. That brings the same dip to a link whose wobble grows within its 2%, so it only moves the failure. That seed no longer shows the dip, but only because one of its starts now [waits beside a dead relay](silent-neighbours.md), so it is replayed with the runs that pass.
