# Identifiers too long to clash, and a second box that stands by

**The problem.** A relay was known by a 32-bit hash of its name. Among 8,000 relays two share one with odds of 1 in 134, so 372 lines found such clashes and renumbered
a running relay, with hooks throughout link state. Five known issues came from that. Two boxes under one name went through the same code, which froze the channel at their
common neighbours: nothing started there, and running streams fell to their base layers.

## How long

| bits | two of 8,000 relays | two of a million streams | control traffic on the evening |
| --- | --- | --- | --- |
| 32 | 7 in 1,000 | certain | 10.29, 11.35, 11.06 kbps a relay |
| 48 | 1 in 10⁷ | 2 in 1,000 | 10.73, 11.79, 11.41 (+3.8%) |
| **64** | 2 in 10¹² | 3 in 10⁸ | 10.96, 12.06, 11.64 (+6.0%) |

The evenings are `airfare generate evening --relays 100 --duration 90` with seeds 1 to 3, simulated once each. The picture was 0.970, 0.960 and 0.973 with 32 bits, and 0.970, 0.971 and 0.978 with 64; we take that for
noise. The median start moved by under 0.01 s. The simulation took 49, 75 and 64 s of processor with 32 bits, and 49, 51 and 48 s with 64, on a machine so loaded that no difference under 30% would show.
The 48-bit trial is `TAG_BITS = 48` in `encoding.py`. It saves 2% of the traffic, which does not pay for odds that a large deployment could meet. A stream's tag matters only within one deal, of at most 4,096 streams.

We expected a far higher cost, since a link grew from 9 bytes to 18 and nearly every fact names one. Deflation removes most of the repeats.

**What went wrong.** Deltas were filled by their size before deflation, so a flood needed more datagrams, and each link went through a Python hook, because MessagePack has no 128-bit integer. In the test of 300 starts across a slow relay,
the last answer came after 10.1 s, where it had come after 9.7. Filling deltas by their likely deflated size did not mend that by itself. With a cache around the two hooks as well, it comes after 9.1 s.

**Links** are still Python integers, of a subclass that the encoder knows. Pairs of tags would have been plainer, but would have changed every table in link state, which is about to be replaced.

**The header** keeps the old hash as the tag's prefix, because an older relay must recognise its neighbour in order to leave it half of the air. Two neighbours with one prefix are told apart by the MAC, which covers the epoch.
Saved prices name links by those prefixes too, so the prices of an older store are used as they are. A saved base load under an old tag counts for 12 s as another relay's, which errs on the safe side.

**Long lists.** A relay listed at most 224 neighbours, and only about 130 long tags fit in a datagram. Two hubs that left each other out would have missed a conflict. Pages for each long entry, as deals have, would
have been one more mechanism for each kind. So the transport now splits any long message into fragments, in about 40 lines, and a hub lists all 528 of its neighbours.
Such a hub, with a link to each, sends 7.0 MB from its start until two streams have run for 13 s, where release 1.1.0 sent 1.6 MB. That includes its new lists of partners. The starts take as long.

## Two boxes under one name

Only the last of these was built.

| rule | why not |
| --- | --- |
| Both refuse to run. | It ends other homes' streams through the first box. |
| The other box counts as unreadable, and links near it use half of their capacity. | It lowers other homes' picture, and can preempt them. |
| A neighbour reads both. | The two boxes' links to it have one identifier, so each box takes the other's for a stale copy of its own. |
| A neighbour keeps the first while it answers. | It harms nobody, and is the best for a stray box. But every restart must first wait for the old epoch to time out, by our sums 0.2 to 0.45 s, and a replacement is not heard while the old box is on. |
| **The later is a restart. The earlier is told, and stands by or takes its name back.** | Chosen. All other relays see only restarts and links that are down. |

The first box takes its name back if it has a live partner that the second lacks. It says so in its polls, and a box that has given way to it never does the same, so the two cannot alternate.
At first only a box that had run for 8 s could take its name back. Then a stray box won whenever it booted last after a power cut, or restarted within 8 s, and the streams through the real one stayed stalled for good.
That happened in 12 of 26 directed runs, and now happens only after a power cut, when each box has a partner that the other lacks. One of them must then stand by, and neither knows which carried more streams.

**Its cost** is that streams through the first box stall once when the second is switched on, and resume within 10 s. `test_a_stream_through_the_first_box_does_not_stall_when_the_second_is_switched_on` is an expected failure.
Two boxes with no common neighbour both run, and count as one relay, so a group can be taken for larger than it is.

## The transport's border

The transport now gets the types of what it carries from `protocol/schema.py`, and imports none of them. It did not reach its budget of 1,900 lines. What is left to delete is
turns (`pace.py`), the allowance for lossy links, the heartbeats and positions of advertisements, and the choice among formats. The present sharing core relies on the first three, and we did not try to remove them.

## An attempt to spare the first box's streams

In [the patch](experiments/the-box-in-use-keeps-its-name.patch), a neighbour that shares streams with a relay waits 50 ms before it accepts a new epoch. If the old epoch has answered the same poll by then, there are two boxes, and the new one is told to stand by.
The stream through the first box then runs on. But 10 other cases failed. Seven are of `test_a_second_box_that_cannot_replace_the_first_does_not_keep_its_streams_stalled`, where the stream was not carried from 55 s on, or the stray box kept starting afresh.
The likely cause is that the first box never takes its name back, so the stray one never learns to give way. The other three need a spare box to take over while the first is on. That is worse than one stall, so it is not merged.

## The usual box keeps its name

That attempt could not tell a restart from a second box, so every restart had to wait. A number from the store and the interfaces' MAC addresses tells them apart, and rides on the answers of a handshake. A neighbour saves each name's usual number, along with its next write.

- The usual number is accepted at once, even if another box has the name. That settles a power cut, whichever box boots first.
- Another number waits. If the box in use answers a later poll, the newcomer is told to stand by, and never to take the name back. The lack of that last word had made the stray box start afresh without end.

At first the newcomer waited until the failure detector gave up on the usual box. A home that restarted on an empty disk then missed a test's limit of 2 s. With a wait of 0.5 s it was ready after 1.65 s, against 1.0 s before. The wait is 0.6 s, which is a round trip on the slowest promised hop and the gap between two polls.
That cost falls only on a relay whose store or radio is new, and only if it is back before its neighbours have missed it.

**What is left.** The store alone did not tell an image of a whole disk from its original, so the hardware was added. Copies of a virtual machine that keep its MAC addresses still look like restarts. If every poll or answer of the usual box is lost for 0.6 s, it counts as gone, and its streams stall once. The stories in `test_same_name.py` need the second box to take over, so the patch gives their two boxes one number.
