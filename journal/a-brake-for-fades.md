# A brake for fades

**Question.** With RTS/CTS, nearly all that an evening on 802.11 still lost was lost in the first two to five seconds of a fade, and most of it was base
packets. Why did the relays take so long?

**Answer.** There were three causes, and we found them by tracing each link's queue and capacity five times a second.

1. **No capacity could fall while a start was being decided.** That rule kept a start's own control traffic from getting it refused. On a busy evening some start is nearly always
   being decided, and one link lost half of its packets for four seconds without one cut. The starts' base layers now count toward the floor under which caution does not go.
2. **A lower capacity is slow and blunt.** The guess fell 0.55 s into a fade, when 500 packets were already queued, and it left upper layers on the link. The queue then stood
   at 0.3 s for three seconds. A brake now takes upper layers off that one link within about 0.25 s. `docs/mixed-meshes.md#wi-fi` at `938e6bbb` has the rule.
3. **The harness hid some of the loss.** ns-3 reports nothing when a full queue drops a packet, where Linux counts it. It is now counted.

A loss that comes with a slower modulation also no longer lowers the link's share, or its neighbours'. It is the guess that is wrong then, and that falls by itself.

## Which brake

An earlier prototype capped each stream at 55% of the link's fastest whenever the queue waited 0.22 s, and asked the links around to do likewise. It cut
the loss of five evenings from 0.42% to 0.16%, but steady meshes switched layers 4 to 11 times a minute, and four of them fell under their utility. Ours is in proportion to the
wait, and takes the least valuable layers one at a time. That was not enough. What matters is when it fires.

The first five figures are means of village 2's evening on seeds 1 to 3. The last is of village 1 in still air, where the brake has nothing to do. The protocol changed between the second
row and the third, and a seed's figures vary by a factor of two, so only large differences count.

| the brake fires on | % lost | % of base lost | % of seconds ruined | picture | switches | switches in still air |
| --- | --- | --- | --- | --- | --- | --- |
| nothing | 0.25 | 0.13 | 0.78 | 55.4 | 6.2 | |
| any wait of 0.22 s, or 0.1 s after a loss (`experiments/brake-on-any-long-queue.patch`) | 0.15 | 0.18 | 0.24 | 55.5 | 6.8 | 4.8 |
| 0.08 s, after a burst of loss or a slower modulation | 0.13 | 0.14 | 0.26 | 56.5 | 6.3 | 3.0 |
| **0.08 s, after a slower modulation** | 0.13 | 0.14 | 0.29 | 56.5 | 6.4 | 1.7 |

In still air, senders too weak to be heard hold a link up for 0.1 to 0.4 s about twenty times a minute, and it then catches up by itself, nearly always without loss. Each press for
such a stall cost some thirty switches. A slower modulation tells a fade from a stall, so it is the only trigger that we kept.

The brake halves the loss, and removes most of the seconds in which a stream loses over a tenth of its packets. It does not measurably lower the loss of base packets. The first change did: from 0.30% to 0.20% on the same three evenings.

## What bounds it

- **The first 0.2 s.** When the signal drops, ns-3's Minstrel runs out of retries at its old rates and gives up one or two whole aggregates, of 20 to 60 packets each. That is over before
  the first reading. On a trunk it spoils a second for two dozen streams, and base packets are two thirds of what it carries.
- **Base layers that fill the air by themselves.** In village 2's worst fades, 28 base layers take about all that the faded trunk has. The queue from the first half second then takes seconds
  to drain, and only preempting a stream would hasten that. Under CoDel the driver drops packets for all of that time.

## Results

With RTS/CTS, the brake and the rule for faint neighbours together, at `051ddbd`. Bold figures miss our aims. `docs/mixed-meshes.md#wi-fi` at `938e6bbb` explains the columns, and has the
settled runs and rougher air.

| evening | % lost | % of base lost | % bad | % ruined | longest spell, s | picture | served | switches a minute | outages a minute | % control |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| *aim* | 0.2 | 0.15 | 3.5 | 0.5 | 4 | 58 and 55 | 0.94 | 8 | 0.05 | 9 |
| village 1, seed 1 | 0.07 | 0.11 | 2.2 | 0.08 | 2 | 60.8 | 0.966 | 6.7 | 0.05 | 7.7 |
| village 1, seed 2 | 0.06 | 0.06 | 1.5 | 0.00 | 3 | 62.2 | 0.983 | 5.7 | 0.00 | 7.5 |
| village 1, seed 3 | 0.05 | 0.06 | 1.2 | 0.00 | 2 | 62.9 | 0.976 | 4.8 | 0.00 | 8.1 |
| village 2, seed 1 | 0.07 | 0.08 | 2.2 | 0.00 | 2 | 56.6 | 0.978 | 5.7 | 0.00 | 5.3 |
| village 2, seed 2 | 0.17 | **0.18** | 2.1 | 0.50 | 3 | 55.5 | 0.962 | 6.7 | 0.00 | 5.3 |
| village 2, seed 3 | 0.15 | **0.16** | **3.6** | 0.08 | 2 | 56.3 | 0.967 | 6.2 | 0.00 | 5.3 |

Letting links climb under a wait of 15 ms in place of 10 gained nothing on these evenings, so that threshold is as it was.
