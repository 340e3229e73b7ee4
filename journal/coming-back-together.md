# Streams that come back together

**The problem.** On the reference `faults`, seed 3, the loss is about 5 of 135 in utility while nothing happens. When a gateway's 80 streams come back it is 25
to 35, and takes six or seven seconds to ebb; after the power cut it is 78. Those seconds were more than half of all that was lost.

We had guessed at the recall, and at round trips. The traces of single streams showed something else. They came back asking for their base layer alone, with no
idea of the price. And the price that they then heard was a tenth or a hundredth of what it had been: groups that lose all their streams vanish with their prices, and a
gateway back with an empty disk became its groups' keeper and announced a price of next to nothing. So all wanted their top layers, and sorted it out by cuts.

Picture, against the LP bound, on 150 relays with the same faults, seeds 1 and 3. Runs that differ only by chance are some 0.01 apart.

| change | picture | switches |
| --- | --- | --- |
| none | 0.815, 0.827 | 7.4, 6.8 |
| a stream reopens with its own last bid | 0.821, 0.830 | 7.4, 6.8 |
| **with nothing to go by, guess a price that buys a few layers** | 0.831, 0.856 | 7.3, 6.1 |
| **a link that announces no price yet is not the keeper** | 0.823, 0.832 | 7.1, 6.3 |
| **prices with no heir lie dormant for 20 s** | 0.829, 0.844 | 6.5, 6.0 |
| a price far too low takes larger steps | 0.802, 0.818 | 7.9, 6.6 |
| the first four | 0.847, 0.882 | 6.0, 5.3 |
| the same without its own last bid, which was therefore dropped | 0.853, 0.871 | 6.1, 5.7 |
| the first four, guessing the second layer | 0.835, 0.858 | 6.4, 6.2 |
| the first four, **guessing the middle layer** | 0.861, 0.876 | 5.9, 5.4 |

At full size the three that stayed took seed 3 from 0.892 to 0.926 of that bound, and its switches from 5.1 to 4.1, with 0.92 served either way.
With the other changes up to `f3aa68c`, seeds 1, 2 and 3 have a picture of 0.939, 0.937 and 0.941 of the optimum, and serve 0.906, 0.906 and 0.917.
Overlapping the recall with laying paths was not tried: it would add to `served`, which meets its target, and not to the picture.

## The slowest starts

Seven hops out and back, an echo and a save are 2.9 s. Of the 18 slowest starts traced on two evenings, all but one waited for air on top of that.
A start that crosses a village needs its base layer three times over in one group, which learns of that hop by hop. The last of the cuts then begins after about a second, and its
air is free a second or more later, when its own home has answered.

Saving a start as soon as every group has offered it room hides the save ([the patch](experiments/save-before-the-hold.patch)):

| slowest 1% on `evening`, seeds 1, 2 and 3 | median |
| --- | --- |
| 3.38, 3.69, 3.61 s as it is | 2.22, 1.95, 1.97 s |
| 2.96, 3.25, 3.48 s saving early | 1.93, 1.80, 1.90 s |

That still misses 3.0 s on two seeds, and is unsafe as it stands. A home cannot tell an old disk from a current one, so after a crash it would have to take every such start for
admitted, and one that never held its air could then evict a stream. A refusal would have to be saved too. We left it out.
