# Who may push whom

**The problem.** [A model](raising-from-hop-to-hop.md) said that a price on each switch would save a fifth of them at the same picture.
In the real protocol it saved nothing. A random search of 144 runs over 18 constants and variants, on four seeds of `evening`, found none that
moved picture less switches (in points, and switches a stream-minute) by more than 0.3 from one end of its range to the other
([the patch](experiments/a-price-on-switches.patch)). With hops of 40 ms the real protocol still had only 0.971 at 2.6 switches. So it was doing something that the
model did not, and no constant controlled it.

**How we found it.** We sorted the downward switches by cause. We had assumed that nearly all were overloads, because the record has as many
thinnings as cuts, but one cut thins at several hops. In fact 42 to 54% were layers pushed out by others, and a quarter of those were undone within 3 s. Printing each with
the layer that won showed two faults.

- *A cut was made twice.* A stream that was cut on one link still showed its old layer on the others, until its home had answered. Guards
  took it to hold that layer on all of them, saw no room, and pushed out somebody else.
- *A low bid is not a good layer.* A start bids a guess, and a stream whose group has only just filled bids almost nothing. Such a layer
  is first in the common order. One took a third of a group from ten streams.

**Options**, on seed 2 ([the patch](experiments/who-may-push.patch)). Pictures are against the LP bound.

| | picture | switches |
| --- | --- | --- |
| neither mended | 0.961 | 2.22 |
| ignore load that is only on paper | 0.962 | 2.29 |
| **a cut on one link counts on all** | 0.961 | 1.99 |
| and starts push nobody until they are admitted | 0.959 | 1.97 |
| **and a layer pushes only if it adds 45% more utility for this group's airtime than the last three held** | 0.963 | 1.71 |
| the same at 110% | 0.961 | 1.69 |
| nobody is ever pushed out | 0.916 | 1.64 |

The test is local and needs no price. It is dropped in a calm, when prices have had time to be right. With it, the bonus for held layers could fall from 75% to 32%.

Then, as means of seeds 1, 2 and 3:

| | picture | switches |
| --- | --- | --- |
| **as kept** | 0.964 | 1.58 |
| a margin of 4, not 5.5 (bonus 75%) | 0.965 | 1.74 |
| that, and a wider margin for steps that do not pay for a switch | 0.964 | 1.60 |
| a layer that pushes clears half the margin too | 0.963 | 1.86 |

The price on switches now does about as well as the lower bonus, and is more code, so it stays out.

**The lesson.** Four random searches found nothing, since no constant was wrong. Ten minutes of reading single events did.
