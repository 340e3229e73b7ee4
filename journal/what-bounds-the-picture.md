# What bounds the picture

**The problem.** The picture on `evening` had not moved for two rounds, and `thousand` and `lull` each missed their target on one seed. The planner's constants were on [a plateau](senders-decide.md#what-became-of-the-planners-parts),
so we looked at what the planner is told, and not at what it decides.

## Where it goes

The duals of the relaxed optimum split the loss. The figures are points of picture at `606eac6`, and include about 0.2 that whole layers cost the optimum too.

| valleys | idle air | raises under way | wrong layers | a stream's first 6 s | overload |
| --- | --- | --- | --- | --- | --- |
| five evenings of 120 relays and 55 streams | 1.5 | 0.7 | 0.35 | 0.3 | 0.04 |
| five like `thousand`, of 90 relays and 110 streams | 3.1 | 3.6 | 0.8 | 0.7 | 0.2 |
| two of `lull` | 1.4 | 0.2 | 0.6 | 0.04 | 0 |

## Guards heard of rises late

A capacity reaches a guard by up to three routes, and the lowest copy counted, because copies had no versions. A fall therefore counted with its first copy, and a rise only with its last. A rise also waited up to 0.3 s at each
hop for a datagram to share. In air that moves every second, a guard's figure was thus the least of the last half second or so. That hid free air, and showed overloads that were not there.

A capacity now has a serial number, and a copy that another has replaced no longer counts. A guard that restarts begins at a random number, and serials that are far apart are not compared, so a copy
from before a restart, or from an earlier release, is merged cautiously as before. A rise is sent within 0.02 s, unless the capacity is learned: on a real MAC control traffic is dear, and such a capacity moves in rare steps.

| design, on the five dense valleys | picture against the relaxed optimum | gain on each | switches seen | mean control, kbps |
| --- | --- | --- | --- | --- |
| as it was | 0.9166 | | 2.12 | 18.1 |
| the newest capacity and the newest budget, with short serials ([the patch](experiments/newest-copies.patch)) | 0.9214 | 0.72, 0.95, 0.08, 0.04, 0.60 | 2.07 | 18.5 |
| **the newest capacity alone, as built** | 0.9210 | 0.63, 0.99, 0.31, 0.14, 0.11 | 2.12 | 19.2 |

Two small evenings gained 0.11 and 0.07 point. The last row also has the other changes up to `6e4e066`. Versions for budgets added nothing that five runs can show, and the argument for safety rests on their highest copy, so we left them alone. We did not
measure the serials and the quicker rises apart.

We then ran the three reference valleys that had missed a target, once each. No promise broke.

| valley | picture, before and after | switches seen | longest overload | slowest 1% of starts |
| --- | --- | --- | --- | --- |
| `evening`, seed 1 | 0.972, 0.9735 | 1.72 | 1.5 s | 3.98 s, where it was 4.02 s |
| `thousand`, seed 3 | 0.9285, 0.933 | 1.85 | 1.4 s | 4.14 s |
| `lull`, seed 2 | 0.979, **0.976** | 0.52 | 1.15 s | 2.74 s |

The starts of `evening` meet their 4 s by less than runs differ. `lull` misses its 0.98 by more than before, and we have not traced why. Seed 11 gained 0.1 point, and on seed 2
one layer of the group described below is worth about half a point, so it may be chance.

## Two wrong guesses

- **Slow rounds.** Some starts wait 2 s for an echo, so we suspected that raises do too. We sampled every waiting raise ten times a second. On a dense valley, 70% of the waiting was for a round of the usual length, 16% for room that other
  streams had asked for too, 10% for rivals' budgets that were stale or unused, and 1% for a round that was over 0.8 s old. On an evening that last share was 8%.
- **Friction in still air.** We thought that rent and the cost of a switch kept `lull`'s holes open. Without them in any steady group, two valleys moved by −0.07 and 0.00 point.

## What bounds `lull`

On seed 2, one group carries 168 streams whose base layers take 90% of its air. It is filled only to its [firm capacities](deals-that-survive-a-wobble.md), which leaves 1.0 to 1.3% of the air unused. That is a quarter of the air above the base layers, and at
the group's price it is about as much utility as is idle in the thirteen next dearest groups together, or more. Seed 12 has such a group too. From 30 s on, seed 2 has 0.999 of the optimum
that the promise names, which leaves the same 2% of a wobbling link unused. So what the picture then lacks is that margin.

We could fill such a group to its measured capacities, since a cut there loses less than the margin does. We did not build that. When a wobble takes the load to 96%, every base layer in the group counts as 1% short, and 168 of those
are a third of the group's utility. In a mesh that is little more than that group, this would break the promise of 5%, and a guard cannot know how large the rest of the mesh is.

## What bounds the higher targets

| target that is missed | what bounds it | evidence |
| --- | --- | --- |
| `evening`: picture 0.98, at 1.8 switches | With so few switches a group must leave room for several seconds of fading, and a raise takes 1.4 s. | A central controller with instant raises gets about 0.975 at 1.8 switches [in a model](raising-from-hop-to-hop.md#what-is-possible). [Raises with no echo](air-in-advance.md) gain 0.2 point for 0.6 switches. |
| `storm` 0.95, `hubs` 0.975, `rough` 0.94, `thousand` 0.955, `gateway` 0.94, and their switches | The rule that no overload lasts over 2 s, which leaves almost no time to see whether a fall passes. | A prototype that gave every fall 1.8 s came to about these figures, [with overloads of over 4 s](one-deadline-for-an-overload.md#on-whole-valleys). |
| `lull`: picture 0.99, and on seed 2 even 0.98 | The margin for wobble in a group that base layers nearly fill. | Above. |
| `evening`: half of the starts in 2.0 s, and all but 1% in 3.2 s | Seven hops out and back, an echo and a save take 2.9 s, and a full group must cut first. | [Saving early](coming-back-together.md#the-slowest-starts) is unsafe. Of seven slow starts that we traced, four had a round of about 2 s or more, and three waited for rivals' budgets to fall. |
| Control traffic on `evening`, `hubs` and `gateway` | Every fall of capacity is sent four times, so that a cut is in time at 5% loss. | With no copies a small valley [sent 45% less](what-control-traffic-costs.md). Serials and quicker rises have added 6%. |
| `faults`: picture 0.97 | Streams that come back together sort out their layers by cuts. | Those seconds were [over half of the loss](coming-back-together.md), and the rest is an evening's, which is itself about 0.97. |
| `served` on `faults` and `blackout` | A restarted home catches up before it lays a path, and then needs a round trip. | That takes [1.3 to 1.7 s beyond the round trip](coming-back-in-time.md). We have not split the time that these two valleys lose, so this is a likely cause and not a measured bound. |
