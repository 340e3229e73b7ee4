# Counting each link

This follows [the last attempt](airtime-that-is-not-measured.md) at W32, W40 and W41. Three parts are now proved, the reactions are quicker, and three lines stay Wrong.

## What no design avoids

**A rival that is silent by every path.** In one history it is dead for good, and in the other it lives and sends. Our inputs are the same until the new stream sends. In the first, a start that fits on a whole route may not be refused, and must be answered. The rival cannot yield instead, since it sees the mirror image, and owes its own stream a base layer.

**The first losses beside a rival that cannot be decoded.** The two links show that they disturb each other only while both send. If one has run since before the coupling began, a trial is the same packets as the start.
An earlier trial is no way out. An idle mesh with a coupling needs one. The same inputs, with a relay that is cut off and whose stream the trial would hit, forbid it.

**The first 2 s after routing has moved a stream.** Until the move, the channel's relays hear what they would if it never came. Room for every stream that might come would leave downloads nothing, and routes belong to the routing daemon. The test measures 0.7 s, of which the relay is paused for 0.6.

## Counts for each link

On three real relays, a fade to 400 kbps behind a hub's radio had not preempted its stream after 60 s. With counts it took 1.1 to 1.2 s from the hub, and 2.1 to 2.6 s toward it. A flood from a stopped relay's router preempted a stream of 12 Mbps in 0.9 to 3.5 s.

| where to count | verdict |
| --- | --- |
| nftables sets by MAC address | Not built. The egress hook comes before the queue, so the relay's own drops would look like the link's. A flush would reset the counts. |
| probes alone | Not built. A full queue has a constant wait, and five probes a second are too few to measure loss. |
| **an eBPF program on a packet socket** | Chosen. It counts after the queue, and ends with the relay. The service must be allowed `AF_PACKET`. |

What a link carried is its capacity only if it had the air to itself. If each of n links took that figure, the group would be cut n times too deep. So the first cut assumes that all the links which are not known to be calm suffer alike, and a second one blames the link alone. That second step is why a station needs over 2 s.

These are the seconds until the last lost or late packet of the first spell, in `tests/radio/capacity/hub.py`, with three streams and a queue of 60 kB.

| the fade | from the hub | toward it |
| --- | --- | --- |
| one link, to 100 kbps | 0.8 | 0.9, and 0.9 more after a stall |
| one link, to 400 kbps | about 1 | about 2 |
| one link, to 1,500 kbps | 1.3 | 2.5 |
| the channel, to 1,200 kbps | 1.4 | 1.4 |
| the channel, to 6,000 kbps | 1.1 | 1.1 |

A hold after each failed raise cut the later spells at 6,000 kbps from six in two minutes to one or two. A longer span with a smooth wait finds a link that falls short by 2%.

## A radio that claims too much

With counts alone, such a radio's flood got the stream preempted for good, since the throttle's floor of 5% of the claim was more than fitted. Now the flooding link is probed too, and is paced by what it has shown. Of a stream of 12 Mbps, about 650 packets are lost in the first 1.2 s, and it usually keeps running.

A ramp that avoids those losses was not built. The existing tests need downloads at full speed within 6 s, which is a rise of 45% a second from 1 Mbps. By my estimate that overflows a queue of 0.1 s before any probe can stop it. Trains cannot measure the link beforehand, since they pass the fence's own pace.

## Wrong guesses

1. **The flood's own counts would show the overload.** A full queue dropped 55% of the bursty stream and 6% of the smooth flood. The flooding relay now also acts on a standing queue while a stream nearby is in distress.
2. **A lower speed would take effect at once.** It made a new tier, and the pace waited 0.5 s for that tier's classes. Tiers now follow a second later.
3. **A speed that rises faster and faster would do no harm.** At 15% a second it preempted the stream again. It is now at most 4%.
4. **Every overload may cut streams at once.** A download then preempted a film before the throttle had acted, which an existing test caught.
5. **A preempted link can still be measured.** It carried only probes, and fell to 64 kbps.
6. **Witnesses are cheap.** Three links' took 180 kbps of a channel of 1,200, and kept its queue standing. Counts now replace them.
