# Stewards on Wi-Fi

## The problem

In the simulator a control datagram costs nothing. On ns-3's 802.11 it takes airtime, so congestion that causes more control traffic feeds itself.
The first run of stewards in a lossy village did worse than the old core. In one second its 24 relays queued 11,900 announcements and sent 25,900 unicasts. The first starts took 12 s.

The village is `airfare village --relays 24 --churn --duration 75 --rician-db 6 --seed 3`, with r008 crashed at 15 s.
Most of its relays have two or three radios, and each radio hears about 18 others, many of them faintly. Counting the entries that were sent in each second showed three loops:

1. Every relay counted as a hub, so dozens took office at once. A channel's links form several islands, and each island kept a steward that everyone had to join.
2. A route was announced again to every neighbour when its delay moved by 20%, or when a steward sought another member. Both happen more in congestion.
3. A late receipt made a member doubt its steward and take office itself, so that everyone joined one more zone.

## What was tried

Each row adds to the one above. All the changes apply only where the radio hears real beacons (`Survey.proves_life`), so the simulator's ordinary tests do not exercise them.
Those marked *crowd* also need six neighbours on a channel to which the relay has no link.

| change | control's share of the air in the third second | notes |
| --- | --- | --- |
| none | 122% | Overlapping frames are each counted, so it can pass 100%. |
| Any hop on the channel counts toward a steward's reach. Hubs take office at different times. Delays move in steps of 40 ms, and a leaky bucket limits changes of routes. | 107% | One steward for each channel, until doubts set off elections. |
| *Crowd:* a member waits 5 s before it doubts its steward, and no letter is flooded. | 92% | No more elections, but 28 searches in 6 s. |
| A member that only hears a relay is not told of its later routes. *Crowd:* a steward waits 2 s longer before it seeks a member, and a search leaves its channel mainly by links. | 31% | Over the whole run: 13% control, 0.48% of packets lost. |
| *Crowd:* fewer copies, and at least 0.35 s between retries to a neighbour without a link. | 15% | 9.8% control, 0.16% lost. |

The changes within a row were not measured apart, since one run takes about six minutes.

Two guesses were wrong. The wider reach, with announcements merely sent lazily, still queued 12,200 of them in the second of the elections.
And lazy announcements on every kind of radio kept upper layers from rising within 5 s of a steward's death, so they were dropped.

The patience has a price that has not been measured. In a crowd, a steward that dies is replaced up to 5 s later, and urgent mail has no flood to take it round a dead hop. A guard's own cuts do not wait for either.

## Results

Each figure is from one run, and covers the whole run. Only seed 3 was used to find the loops, though seed 4 was watched beside it.

| | core | served | picture | packets lost | control's air | switches a minute | outages a minute |
| --- | --- | --- | --- | --- | --- | --- | --- |
| seed 3 | old | 68% | 51 | 0.13% | 22% | 6.9 | 0 |
| | stewards, at first | 57% | 32 | 7.8% | 40% | 11.1 | 0.08 |
| | stewards | 95% | 71 | 0.16% | 9.8% | 8.2 | 0.04 |
| seed 4 | old | 81% | 63 | 0.13% | 13% | 8.1 | 0.05 |
| | stewards | 93% | 74 | 0.08% | 7.2% | 10.3 | 0.91 |
| a busy evening with fades, and no crash | old | 97.8% | 60.7 | 0.07% | 8.3% | 7.7 | 0 |
| | stewards, without the last change | 98.4% | 62.4 | 0.08% | 6.5% | 10.5 | 0.07 |
| the same in a second village | old | 96.9% | 56.4 | 0.10% | 5.9% | 6.0 | 0 |
| | stewards | 98.8% | 59.1 | 0.51% | 3.4% | 6.0 | 0 |

On five small steady meshes, the two cores' utilities are within 1% of each other, and stewards use less control airtime on each.

The aim of 98% beside a dead relay is missed. The wanted time includes streams to the dead relay itself, and the first starts, which come while the mesh is still booting.

On seed 4, most outages come from one link whose receiver goes unheard for a second at a time. Why that happens more often with stewards is not known. They carry 29% more video there.
Before the last change the figure was 0.36, but the fewer copies are not the cause: with all the copies on links it is 0.92.
In the first evening, many of the extra switches are raises of young streams that are cut again within 1.5 s. The second evening's extra loss is in upper layers, and has not been traced.

## Three smaller findings

**A learned capacity does not slide.** The radio's estimator cuts in steps. The allocator took two steps for a fade that would go on, and left a margin that took a stream down to its base layer. It now ignores learned steps, as the old core does.
The estimator has a weakness of its own here. If it has just raised a capacity, its first cut may take off no layer, and it then cuts too deeply.

**Equal households got unequal grants.** The best whole layers for four equal downloads were 3,200 kbps for three and 2,000 for the fourth. The old core comes to the same in a simulation.
A gate's streams borrow what is unreserved, so `allocation/households.py` now rounds their mean down to a layer. Each is granted 2,500 kbps and receives about 2,870.

**A new mesh refused its first start.** A relay that was set up as new took its empty disk for a lost one, and so owed all its links to streams that had never run.
