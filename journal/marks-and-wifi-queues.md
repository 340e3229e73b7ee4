# Marks and Wi-Fi queues

**Question.** Which DSCP should each layer have? We chose AF41 down to AF23 to label layers, and forgot that a radio also
reads them, to choose among its four queues. On Linux 6.1 they put layers 0 to 2 in the video queue, 3 to 5 in best effort,
and the rest behind downloads. From 6.8 on, layers 0 to 5 are video. `make hwsim` shows both, frame by frame.

**Answer.** Every layer is best effort, at one priority. Only while a radio's queue is over 100 ms do upper layers drop to
background, for that one hop.

## Fixed choices

Real relays on ns-3, with every capacity fixed at a share of what the link carries alone: 0.7 for "full" (0.8 for the
middle), and 1.0 to 1.3 for "over". Each cell is % of all video lost / % of base layers lost, in 3 s of one seed, at `41bbfdc`.
The meshes are those of [learning-capacity.md](learning-capacity.md).

| base, upper layers | hidden, full | hidden, over | chain, full | chain, over | cell, full | cell, over | middle, over |
| --- | --- | --- | --- | --- | --- | --- | --- |
| AF, after 6.8 | 52 / 53 | 65 / 57 | 0.1 / 0.1 | 4 / 4 | 8 / 6 | 39 / 38 | 11 / 20 |
| AF, before 6.8 | 44 / 0 | 59 / 0.2 | 2 / 0.6 | 24 / 0.7 | 20 / 0 | 39 / 0 | 12 / 0 |
| video, best effort | 54 / 3 | 68 / 2 | 18 / 5 | 39 / 5 | 18 / 0.7 | 38 / 0.7 | 14 / 0.1 |
| all best effort | **0 / 0** | 6 / 6 | **0 / 0** | 15 / 14 | **0 / 0** | 11 / 11 | 7 / 11 |
| best effort, at two priorities | 0.1 / 0.6 | 11 / 10 | 0 / 0 | 11 / 6 | 0 / 0 | 12 / 10 | 7 / 8 |
| best effort, background | 6 / 0 | 32 / **0** | 0 / 0 | 27 / **0** | 0.2 / 0 | 19 / **0** | 14 / **0** |

The video queue is the obvious home for a base layer, and it is the worst. Its backoff stays short, so two hidden senders
collide again at every retry, and even a base layer alone there halves what the pair carries. Two priorities within best
effort protect nothing in ns-3, and split the aggregates: the cell's longest wait rose from 44 to 232 ms.

No fixed choice is good both when full and when over. Background for upper layers never lost a base packet, but costs the
hidden pair 6% at a load that is otherwise clean, and would leave upper layers behind every download.

## Changing with the queue

One link falls by 60% for 12 s, and its driver does not say. Each cell is % lost / % of base lost over the 25 s from the fade
on, one seed, with the estimator of that hour, so only the rows compare.

| when the queue backs up | chain | hidden | chain, by probes | hidden, by probes |
| --- | --- | --- | --- | --- |
| nothing | 0.5 / 0 | 0.7 / 0.7 | 4.3 / 2.2 | 3.5 / 2.8 |
| demote, at an average of 200 ms | 2.8 / 1.0 | 1.2 / 1.5 | 4.0 / 3.3 | 3.1 / 1.7 |
| drop upper layers, at a reading of 150 ms | 2.4 / 0 | 1.1 / 0 | 12 / 0 | 13 / 2.7 |
| demote, at a reading of 80 ms | 0.5 / 0 | 0.3 / 0 | 0.4 / 0 | 5.4 / 1.2 |
| the same at 100 ms, with gentler cuts (chosen) | 0.3 / 0 | 1.4 / 0 | 1.2 / 0 | 4.1 / 1.0 |

We first demoted late, and it was worse than nothing: base packets still waited behind half a second of upper layers that
were already queued. It has to act on one reading, long before the estimator is sure of anything. Dropping protects the base
as well, but loses packets that would have got through, and hides the queue from the estimator.

Demotion has a price. A congested hidden pair carries less with two queues, so the estimator cuts deeper than it needs to: in
the faded pair to 13 Mbps, where 22 would fit, for a few seconds. And probes see the queue a wait too late, so behind a
bridged radio a sudden fade can still cost base packets for a second.

## The numbers themselves

Few marks get the same queue before and after 6.8. Priority 0 has 1 to 7, of which 1 means "lower effort" to other queues.
That leaves six, so layers 5 and up share a mark, and a relay that thins to six or seven layers passes only five until the
sender has slowed. Priority 1 has just the five that demotion needs. Demoting by mark, and not by the packet's priority in
the kernel, also works through a bridged radio, and leaves that priority to our own classes.

Relays and senders from before this change use the AF marks. In a mixed mesh, streams are still shaped at their homes, but a
relay cannot thin a stream that was marked by the other kind.

## What the kernel's own stack showed

- We had miscounted an nl80211 constant, and read a queue's bytes as its packets. No constructed message would have told us.
- On 6.1, a driver without mac80211's queues overwrites each packet's priority before our HTB sees it. Relays said that they
  were enforcing, and a capped layer passed. Such an interface now gets its classes on the detour that was built for CAKE.
