# A stream is booked on the hop that its packets take

## The problem

Both ends of a link had to arrive at one channel number. For a gap that was the lower of the two relays' channels, and for a wire it was a hash of their names. Neither says anything about the interface that the packets leave by, so starts were squeezed in.

## The options

| option | verdict |
| --- | --- |
| Keep the gap's number, and add its first hop as a shared limit | A steward sees one channel only, so the limit would have to be split in advance among channels. |
| Number every wire by its sending interface | The simplest rule, but it would give the two directions of every cable different zones. That changes how all cables recover, to mend a few. |
| Number a wire by the two lowest names on it | The numbers would change when a relay on a switch dies, and healthy streams would be reserved anew. |
| **One number for each interface, which a wire takes from its first neighbour** | Chosen. A cable between two relays is as it was. A gap, and sometimes a link on a switch, has a different number at each end. |

My worry was that the protocol needs the two ends to agree. It does not: a stream's `Open` names the sender's channel, and the receiver joins that zone. I had 120 simulated runs renumber every link at every relay, with a crash, a lost disk or a pause in each. All kept every promise, and no seat was lost. Sixteen of them are in `test_one_way_channels.py`.

Where there are several ways to one neighbour, the survey gave the lowest channel of all of them. It now gives that of the way in use, and a stream on another way waits for the next survey, which takes up to 0.1 s.

## What is left

- Two ways to one neighbour that are in use at once count as the slower, on the lower channel.
- Two relays that send to a third across one switch do not share that relay's cable.
