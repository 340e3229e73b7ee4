# Faint neighbours kept every start waiting in a village

**Found by** a second reader of the fix for [silent neighbours](silent-neighbours.md).

**How it showed.** On 802.11, take `airfare village --seed 3 --relays 24 --churn --duration 75 --rician-db 6`, with r008 crashed at 15 s. Streams were served 75.7% of the time, and the slowest starts took 57 s.
Before [starts left air for silent neighbours](silent-neighbours.md), that was 98.9% and 9.9 s. The run begins as all relays boot. A village of 20 with no fast fading was as good as before.

**Cause.** A neighbour that has been silent ever since it came into range is left all the air. A faint one gets a beacon through now and then, but may take a minute to complete a handshake.
With that rule taken out, the starts of the first 2 s all had their `ok` within 11 s.

**Fix, in part.** The radio says which neighbours it has dismissed as faint, and those are left only their share. It was already willing to drop them altogether, once they agreed.

**Test.** `test_a_neighbour_that_the_radio_has_dismissed_as_faint_is_left_only_its_share_although_it_never_spoke`.

**Cost.** Such a neighbour may have more than its share, and a start can then be squeezed in, as beside one that has been dropped.

**Still open.** With the fix, that run serves 79.2%, its slowest starts take 41 s, and 5 are refused where 1 was. How much of that is due to the dead relay is not known.
A lossy neighbour that is not dismissed still stops every start until it has spoken: 3 of the first 19 starts had no answer 24 s into that run. Behind a bridged radio none is ever dismissed.
Taking the rule out would mend that, but squeezes starts in. Beacons that carry the base load should mend it properly, and have not been tried.

## A third reading

Each row is one run of the same village, with the rule for silent neighbours changed. One refused start moves the served time by several points, so the waits say more.

| silent neighbours | served | slowest 1% of starts, s | refused |
| --- | --- | --- | --- |
| as they are | 79.2% | 41 | 5 |
| one that has never spoken is left a share, and not everything | 86.4% | 29 | 1 |
| the same, and a dismissed one is left nothing | 87.5% | 22 | 3 |
| a dismissed one is left nothing | 79.6% | 12 | 5 |
| a dismissed one is left nothing unless it has told of a base load | 89.6% | 13 | 3 |
| only the dead relay is left anything | 91.0% | 13 | 3 |
| nobody is left anything | 91.7% | 13 | 3 |

So the dead relay costs little, and a bounded share does not mend the waits. Most relays have a silent neighbour most of the time, often several, and *n* of them leave only 1/(*n*+1) of the air. Over half are dismissed ones.
Leaving those nothing mends most of the waits. It was not kept, because a relay with a weak signal is dismissed after 7 s of loss, and two starts could then be admitted into the same air. That would trade a late answer for a wrong one.

Some of the loss had [another cause](a-lost-pulse-refuses-a-start.md). All these runs were made before that was mended.

## Asking a common neighbour

Most of those silent neighbours had dismissed us too, or did not count us at all. Only their word of it was lost, for up to the 40 s after which the radio forgets them. Nearly every such pair had five or more neighbours in common.
So a relay now [asks one of those](../../docs/mixed-meshes.md#faint-neighbours) what the other's last beacon said (`radio/hearsay.py`). The rule for parting is the same as before: both are weak and lossy, and neither needs the other.
Unlike leaving a dismissed relay nothing, this does not act on one side's view, nor in an outage that no third relay hears through. A relay also dismisses one that it hears only one way, which it used not to.

The same village then served 93.0%, refused one start, which was toward the dead relay, and answered every start that was sent after its first 2 s within 10 s. Six of those first ones took 10 to 30 s. Control traffic took 17% of the air.
That is one run, with witnesses that repeated only what was 3 s old and not 7, and from before starts waited for fades that a silence may hide. The late ones met new weak neighbours in a row, each of which is left all the air for 7 s.

**Test.** `tests/radio/test_hearsay.py`.

**Cost.** Two small unicasts twice a second while a dismissal is not known to be mutual, in two new kinds of frame. Two weak relays that lose each other's beacons for 7 s, within reach of a third, now stop sharing groups a second later, and not after 40 s.
If they still disturb each other, that shows only as lower capacity, as for any two that have parted.
