# Five holes in the shaper

A review of [the fences](fences-and-lanes.md) and [the netlink datapath](the-enforcer-by-netlink.md) mended two known wrong answers, and found three more faults.
The figures are single runs of `tests/gate/test_shared_air.py`: four relays on one channel of 20 Mbps, whose queue holds 0.1 s.

## A stream that outruns the fences

A 12 Mbps stream that began on a channel full of downloads lost 465 base packets, because the fences moved only after its grant. A large raise and a resumption have the same cause.

| option | verdict |
| --- | --- |
| The home delays every start | It cannot see whether a distant hop is a radio, so starts on cables would wait too. |
| Each hop holds back its offer | The waits would add up along the path, and run into the deadlines of admission. |
| Fences make room for starts that are still applying | A sender that retries a refused start would keep households slowed. |
| **The route tells the home how large a step it can take at once** | Built. A larger rise is reserved at once, and reaches its sender 1 s later. All hops move their fences in that same second. |

The step is a tenth of a link whose radio already protects a stream, nothing on any other radio link, and unlimited on a cable. Streams that borrow never wait, so a gate's evening pays nothing.

The wait alone still lost 209 packets in one of two runs. A trace showed 0.73 s from the grant to a neighbour's fence. The radio read its streams at every third tick, moved its fence a tick later, and sent the beacon a tick after that.
It now does all three in the tick that sees a reservation leap.

A start on an idle channel waits too. To spare it, beacons would have to report the load within two hops while no fence stands. That news would be seconds old, and would wake resting relays.

## A byte on a slower link

A fence turned airtime into bytes at its radio's fastest link, so a download over a link of a third that speed took three times its share.
Counting at the slowest link would let one distant roof slow a whole hub. A class for each neighbour would need a set of lanes for each.

So the kernel counts bytes by MAC address, and the pace follows the last 0.1 s of that mix. The download then had 13.7 Mbps, and none of 856 base packets was lost.
`rt nexthop` would need no table for each device, but it cannot name the IPv6 next hop of an IPv4 route, which Babel uses.

## A bid that lapsed between its copies

A neighbour that loses our multicasts got beacons by unicast after 4 s, but a bid lasts 3.5 s. Its fence fell for one second in every 4.7, and a download leapt from 5 to 19 Mbps each time.
Copies now begin after 2 s while the beacons carry a bid. A longer bid would have slowed households for over 5 s after a relay's death.

## Classes and elements that never came back

The checks looked only for the root classes and for the number of rules. A deleted class, a changed rate or a flushed set stayed so. After `nft flush set inet airfare mesh`, nothing was shaped until a restart.
Each check now asks for 256 classes, and for 64 elements of each set, in turns. A reading can overtake one of our own changes, so a difference is read again on the socket that makes the changes.
A rule that is replaced by another, or a class's own queue, is still not noticed.

## A refusal that passed for success

Once a netlink socket has overflowed, the kernel drops further answers silently until it has been emptied. We take silence for success, so the next batch's refusal was lost. The socket is now emptied after an overflow.

## Not mended

When a gate replaces a household's stream, the old one keeps its airtime for about a second. A lone download on a 20 Mbps cable fell to 11 Mbps for that time.
