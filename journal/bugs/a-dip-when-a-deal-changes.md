# Utility dips when a deal must change in a steady state

**Found by** the survey of `60a44b9`, which listed it as already known. Who first saw it is not recorded.

**This is not mended.** `test_utility_does_not_dip_when_a_wobble_stops` and `test_utility_does_not_dip_when_a_constant_link_wobbles_once_by_half_a_percent` are expected failures.

**How it shows.** Two streams share a link, and only one can have its upper layer. The link stops wobbling, or a constant link falls by 0.5%. Utility is then zero for up to about a second, in a steady state that is over 30 s old.

**Why no design can mend it.** In the second test the better layer fits at 4.22 Mbps and not at 4.199. While the link is constant, the 5% demands that layer. After the step, the 95% demands that it stops. The other stream's layer does not fit beside it,
so it may begin only once the first sender has slowed down. Senders hear their grants over a network, at times that the relays cannot fix, so there is a moment in which neither layer is sent, or one in which both are. We choose the first.
[The same argument](../deals-that-survive-a-wobble.md#a-wobble-that-stops) covers a wobble that stops, as in seed 913205990.

Seed 910604872 could be mended by a smaller margin for wobble. That brings the same dip to a link whose wobble grows within its 2%, so it only moves the failure. That seed no longer shows the dip, but only because one of its starts now [waits beside a dead relay](silent-neighbours.md), so it is replayed with the runs that pass.

## Neither waiting nor refusing avoids it

A reviewer proposed that the exchange wait for ever. It does where the old layers still fit, but in both expected failures they do not.

| | a constant link falls by 0.5% | a wobble has a new low |
| --- | --- | --- |
| utility before the fall, had the smaller layer been chosen | under 76% of the optimum | 91.5% |
| load after it, if the larger layer stays | 95.3% | 95.5% |
| load if the smaller layer begins first | 107% | 171% |

1. Until the fall, the relays see the same as on a link that never falls. There the 5% demands the larger layer, so they must grant it here too.
2. Waiting keeps the load over 95% for good. Both streams are admitted and their base layers fit, so nothing can be refused.
3. So one sender must slow down and another speed up. Two machines cannot do that at one instant. If the rise comes first, a raise overloads the group, and at 171% that costs base packets. If the cut comes first, utility dips.

The dip breaks only our own reading that a change of under 2% leaves conditions stable. The 30 s after a change of capacity are kept.
