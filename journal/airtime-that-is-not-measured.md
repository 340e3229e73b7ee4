# Four wrong answers about airtime

These are W32, W33, W40 and W41 of [the list](which-wrong-answers-no-design-avoids.md). One is fixed, two are narrowed, and one is unchanged.

## W33: a flood that turns between links

A fence's pace followed the last reading's mix of links. A flood that turned to a slower link in the same tier exceeded the fence by up to half, and one in another tier by a step of 15%, until the next reading.

The pace is now the rate that fits under the **worst** mix that the classes allow. The slowest tiers are filled first, up to their ceilings, and each link counts as the slowest in its tier. A property test finds no excess with up to 12 links. Where the kernel cannot sort packets there is one tier, so the pace is for the slowest link.

It costs downloads near a stream that does not borrow. A link can lose the ratio of its tier, which is 1.15 where a radio's links span a factor of 2, and 1.6 where they span 10. A flood on an idle slow link needs ten readings, or about a second, to fill the fence.
Tiers that follow the busiest links would lose less. I left that out, because moving a link between tiers reloads nftables, and the bound does not hold meanwhile.

## W40: relays that cannot decode each other

| option | verdict |
| --- | --- |
| Assume that all radios on one channel within three hops are rivals. | Not built. It would slow every mesh that has no such pair, and interference follows distance and not hops. |
| Measure it with probes on idle links. | Not built. Both links must be flooded together, which needs a schedule across the mesh. |
| Let the operator name them. | Built, in 40 lines. Relays across plain routers already greet each other by unicast, so a rival is one more such neighbour, which is heard on the radio's channel. One side's setting is enough. |

On five real relays, a second stream of 12 Mbps on a channel of 20 is refused with the setting, and admitted without it. Fences and households' prices do not pass between named rivals.

### What no design avoids

Take two histories with the same settings, in which `a` sends to `b`, and a start comes to `c` for `d`. In one the two links disturb each other, and in the other a hill lies between them. No frame of either link is decoded at the other, and the relays are idle or lightly loaded, so all inputs are the same until both send.
In the first the start must be refused. In the second, a refusal would leave a whole channel unused for good, against the promise to come within 5% of the optimum. To wait shows nothing.

**The weak point** is that a design could flood both links as a trial before it admits. That trial would itself cost the first stream base packets in the first history, unless it were made before either stream began. So this argues only for pairs whose interference begins after the last idle time. It is no full proof, and the mark stays.

## W41: a fade behind a bridged radio

The trains of probes that should measure a fade are dropped by the queue that it fills. Now each receipt carries the receiver's byte counter. A link is never idle between probes that have both waited, so the bytes between them give its rate.

These are the seconds until the stream last ran above the link's rate, in the packet model of `test_bridged_fades.py`, before and after.

| the link falls to | a queue of 8 kB | 15 kB | 60 kB | 600 kB |
| --- | --- | --- | --- | --- |
| 100 kbps | 8.5, 2.5 | over 120, 0.7 | over 120, 0.7 | 107, 0.7 |
| 400 kbps | 20.0, 0.8 | 17.2, 0.9 | 7.3, 0.7 | 23.0, 0.7 |
| 1,500 kbps | 8.7, 0.7 | 7.9, 0.7 | 10.7, 0.8 | 3.8, 1.1 |

On two real relays, a fall to 400 kbps took 6.3 s in one run before, and 1.0 s in two runs after.

- A silence in a standing queue looks like a deep fade. So the rate counts only if no part of the span was 1.6 times as fast.
- My first version let the capacity climb again before any train had timed the link, and the stream resumed after 5 s. A try now waits for 10 s.
- An interface's counters are a link's only if it has one neighbour. Counters for each MAC address, at both ends, would extend this to hubs. There a rival's flood also lowers what arrives, and that should be throttled before anything is preempted.
- A shaper with a burst of a megabyte still makes a fade seem over.

## W32: downloads that cost base packets

Nothing changed here, and its three tests are still expected failures.

**A router whose relay is stopped** is no design's to slow. Take two histories in which that router is silent, and in one of them it begins a flood at some moment. The stream's relays have the same inputs until then. With no flood, the stream must run. The router must forward at full speed, since the gate has to fail open. So the first losses are those of a sudden fade, which are proved. Their duration is W41's.

A radio that claims too much needs a fence that starts low and rises only as the link proves itself. I did not build that. To stay inside a queue of 0.1 s it could rise by only about 15% in each 0.6 s, so it would need 20 s from 1 to 100 Mbps.
