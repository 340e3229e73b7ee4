# The hold protocol

**The problem.** Two guards three hops apart must never take the same air, and no sender may pass what is held for it, over
datagrams that are lost and reordered. A round of echoes takes four hops, 0.7 s, and asks every neighbour of both ends.

**Budgets, not holds, are echoed.** The starting design echoes each stream's hold. We echo one number for each link, and draw
holds from it locally. A stream can then take over the air of another on the same link with no round at all, and a link in a
roomy group can keep spare air that it may give back at once, because no sender has heard of it. Holding air ahead for each
*stream* would save the trip to the home too, but taking it back needs that same trip, at the worst moment.

Spare air gains less than we hoped. On 150 relays with 95 streams, three seeds:

| | picture (LP bound) | busiest relay, kbps | slowest 1% of starts, s |
| --- | --- | --- | --- |
| no spare air | 0.954, 0.943, 0.952 | 185, 165, 172 | 3.0, 3.1, 3.2 |
| **half the free air** | 0.954, 0.945, 0.953 | 171, 148, 147 | 2.9, 3.2, 3.1 |

The group that limits a raise has none to spare, and a start's last link is usually idle. It stays for the bytes.

**An echo is a read.** Write on both boards, then read all neighbours: the link written last sees all the others. This form
made the design's traps fall out as one rule, and showed that idle neighbours need be read only once.

**A wrong guess: one version.** At first the home believed only an offer that carried its latest version. In a busy group the
ask changed faster than a round trip, so nothing was ever confirmed, and starts were refused after 7.5 s at a base load of
0.36. Most reference scenarios had one, and the slowest 1% of starts took 4.5 to 6.2 s. An old offer is in fact good up to the
lowest ceiling sent since. With that, those refusals were gone and the slowest 1% took 3.0 to 3.5 s.

**Cuts without agreement.** Guards see each other's bids late, so each may think that the other's layer is the worst. Taking
one's own layers at their most pessimistic makes the cuts add up whatever the views. We feared many double cuts. Across 125
runs it cost under 0.1 point of picture and 0.1 switch a minute, which is within the noise, so it stays.

**Waiting out an overload: built, and removed.** A guard near the home has time in hand, so for a while it waited out loads
of up to 1.0, for as long as each stream's cut would still arrive by 1.5 s. (Up to 1.05 gained nothing, and took `overfull` on
`hubs` from 0.0003 to 0.02.) Then one run reacted in 1.75 s: bids had drifted during the wait, and a stream from further away had
become the one to cut, with its time already spent. On a long path that would break the promise. Waiting only as long as the
group's furthest stream allows is safe, and worth nothing:

| | `evening`, seed 2: picture, switches, reaction | `hubs`, seed 1 |
| --- | --- | --- |
| wait by each stream's distance | 0.961, 2.24, 1.2 s | 0.969, 1.92, 1.75 s |
| wait by the furthest stream's | 0.960, 2.42, 1.0 s | 0.970, 2.03, 1.4 s |
| **cut at once** | 0.960, 2.40, 0.65 s | 0.968, 2.06, 1.0 s |

A wider margin for fading buys the switches back.

**Starts that wait for each other.** At first a start that was held in a group kept its place there. Two starts in opposite
directions then each held what the other waited for, let go together, and raced again, until they timed out: 22 of 4,715
refusals in 60 bursts of 100 starts, and more on real processes. Starts now go in one order whether held or not: 2 of 15,746
in 200 bursts. That exposed a worse fault. Base layers now changed hands in full groups, a guard sometimes saw the new row
before the old one went, and it evicted an admitted stream in 2 bursts of 60. Holds cannot overload a group, so a guard now
evicts at once only if it has seen something that can: a lower capacity, a new conflict, or a stream coming back.
That order was at first by rank alone, which let later starts starve one of low priority; it now goes by the second first.

**A restart is a break.** The design has a restarted relay take running streams as facts. We stall them and hold them afresh:
a crash shorter than a second then costs its streams a few seconds, but there is one path through the code instead of two,
and nothing is ever believed that was not echoed.

**How long a silence.** News of a break is carried by relays, and a second fault can catch it on the way, after which that
silence has to be noticed in turn. Chaos found this once in 1,000 runs, with timeouts of 1.3 s between relays and 2 s at the
sender. Only a heartbeat from end to end closes the gap, and eight hops of it at 5% loss do not fit in 3 s without false
stalls. We cut the timeouts to 1.05 s and 1.25 s, which narrowed it. [Doubts](doubts-ahead-of-a-break.md) came later.
