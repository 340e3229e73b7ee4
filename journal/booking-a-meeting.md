# Booking a meeting

## The problem

Priority helped only our own origin, and only against later starts. Nothing favoured a meeting on Jitsi or YouTube. A booking must give late viewers their rate on a full sector, and must evict no admitted stream.

## The options

Only the last was built.

| design | why not |
| --- | --- |
| A placeholder stream for each sector | It would be saved by the ledger, and would work between relays. But a sector's households are no prefix, a placeholder needs a follower, and handing its seat to a viewer is a race. |
| Lower the streams' capacity some hours before, but never under their present base layers | That floor follows the admitted streams late. A start that is admitted as the floor falls is then evicted. A floor that falls slowly never frees the room while streams come and go. |
| A check of each start at the API | It misses revisions and streams from other homes, and needs a second account of every link. |
| **A fixed limit on each link, from the moment of booking** | The allocator already has limits that tails share, so admission stays exact and in one place. |

The chosen design costs the streams' upper layers from the moment of booking, but only on links where streams alone would take more than the rest. Households lose nothing until the viewers come.

At the gate, a second prefix trie notes which meeting has sent a household something. Such a household has the booked rate as its minimum, which the tree already had for LibreQoS's plans. A class of its own for the meeting would protect it from its own household's download too, at the price of a fourth class for each household.

## What was measured

On a real gate and a sector of 18 Mbps with two downloads, a late third household with a booking of 12 Mbps gets over 10.5, and under 9 once the booking is cancelled (`tests/gate/test_bookings.py`).

## A title or a priority

The origin's viewers have streams, and the booked room is kept from streams. So a meeting at our own origin was the one kind that could not be booked. These designs were weighed on paper, and only the last was built.

| design | why not |
| --- | --- |
| Starts that are exempt from the booking's limit | The steward's groups are made of links, so a booked stream would need a tail of its own, with a fence, and a reroute when the meeting ends. It also guarantees only a base layer, not the booked rate. |
| Lift the limit by one seat for each booked start | Another start can take that room first. The seat could then be taken back only by an eviction. |
| A seat only after a start has been refused | Early viewers would be held to their base layers while late ones had the booked rate. |
| **The origin seats the household, and gives up its stream** | The gate already gives a seated household its rate, and the origin already serves viewers with no grant. The protocol does not change. |

The relay counts these seats, and does not save them, since the origin asks again every 10 s. An origin that gets no answer keeps its viewers seated.

A model that reviewed the first form found that a seat could undo a cap: one that could not be read after a lost disk, and for 10 s one that was confirmed while the seat was asked for. It also found that a village gave up its whole stream for one seat. All three are mended, and the first two have tests.

On a real gate, a sector of 18 Mbps had a booking of 12, a stream that took the rest, and two downloads. A further start was refused, and a late viewer of the title got over 10 Mbps from the origin (`tests/gate/test_bookings.py`).

A wrong guess: the first browser test across a gap and a tail dropped only IP at the last router, and waited for `stalled`. The player's buffer was full and the router still answered ARP, so nothing showed the cut, and the origin ended the idle stream after 18 s. The test now drops ARP too, as a dead router does.
