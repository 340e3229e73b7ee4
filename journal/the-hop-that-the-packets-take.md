# A stream is booked on the hop that its packets take

## The problem

Both ends of a link had to arrive at one channel number. For a gap that was the lower of the two relays' channels, and for a wire it was a hash of their names. Neither says anything about the interface that the packets leave by, so starts were squeezed in.

## The options

| option | verdict |
| --- | --- |
| Number every wire by its sending interface | It would give the two directions of every cable different zones. That changes how all cables recover, to mend a few. |
| Number a wire by the two lowest names on it | The numbers would change when a relay on a switch dies, and healthy streams would be reserved anew. |
| One number for each interface, which a wire takes from its first neighbour, with conflicts between links of one sender | Built, and replaced within the hour. See below. |
| **Keep each neighbour's number, give a wire's gaps and tails one number, and make the cable a shared limit** | Chosen. A gap that leaves by a radio has that radio's channel. |

My worry was that the protocol needs the two ends to agree. It does not: a stream's `Open` names the sender's channel, and the receiver joins that zone. I had 120 simulated runs renumber every link at every relay, with a crash, a lost disk or a pause in each. All kept every promise, and no seat was lost. Sixteen of them are in `test_one_way_channels.py`.

## The design that lost

It passed the three scripts and my own tests. A new tester found six regressions in twenty minutes, nearly all on switches with several relays, which I had not tried.

| what broke | why | now |
| --- | --- | --- |
| A gap that left by a wire evicted a stream on the radio by which it arrived. | I had dropped the far relay's channel altogether. | It counts unless the first hop is a radio. |
| A dead relay on a switch, or across a gap, held up all other starts for 23 s. | One zone's roll call waits for everybody in earshot. | Neighbours keep their own zones, and a gap's far end on a cable is not in earshot. |
| Figures of 5 and 50 Mbps for two neighbours on a port of 100 were added up as airtime. | Conflicts add shares of each link's own figure. | The cable is one limit, at the interface's pace. |
| One relay that stated a channel turned its whole switch into a radio. | A wire took any neighbour's channel. | Only that neighbour's link does. |
| A restart renumbered the wire, and lost its prices. | The number followed the first neighbour to be heard. | It follows from names alone. |
| A refused start by a slow gap preempted a stream on the direct link. | A mere question counted as a use of that way. | A way that is too slow for the running base layers is refused as `multipath`. So is a second gap to one relay. |

[experiments/one-zone-for-a-cable.patch](experiments/one-zone-for-a-cable.patch) has it.

A second tester then broke the first form of the shared limit. It let the lower channel's streams stay when two channels did not fit, which preempted out of rank, and its floor was too tight for a preempted stream to return, so an empty cable stayed empty. It also took the fastest line of a capacity file for the whole port.
A channel now never preempts for another, and a file's figure is shared only behind one router.

Where there are several ways to one neighbour, the survey gave the lowest channel of all of them. It now gives that of the way in use, and a stream on another way waits for the next survey, which takes up to 0.1 s.

## What is left

- A cable's links on different channels, such as those to two neighbours on a switch, learn of each other's starts from the next survey. Two that are admitted within 0.1 s may not fit, and both then run. So do those that a fall of the cable's figure leaves over it. Their upper layers are split by channel, which gave 87% of the optimum.
- A gap between two radios on different channels is booked only on the first. One that arrives by a radio is booked there at its first hop's figure.
- Two ways to one neighbour that are in use at once count as the slower, on one channel.
- Two relays that send to a third across one switch do not share that relay's cable.
