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

## What is left

A title or a priority cannot be booked. That needs starts that are exempt from the limit, which is a rule in the steward's admission.
