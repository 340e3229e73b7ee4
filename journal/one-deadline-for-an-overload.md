# One deadline for an overload

**The problem.** A group must be back under 95% within 2 s. Our check gave each fall of capacity its own 2 s, and so did the [grace](a-planner-and-a-grace.md), which puts a cut off in the hope
that the fall will pass. But an evening's links each change once a second, so falls come in a row. So we measured the unbroken time for which a group stays over 95%, its *spell*. At
`6a1825c` one spell in twenty outlasted 2 s, and the longest took 4.5 s.

A throwaway prototype, which was not kept, showed what a grace is worth. Giving one to every fall, and to raises that are under way, gained 0.5 point of picture on `evening` and 3.3 on `gateway`. Counting it from the start of the overload
and ending it at 1.5 s kept most of that gain, but still left spells of up to 3 s, which had not been traced. We began from there.

## What the long spells were

We printed every change of capacity and of rate during the longest spells. That showed three causes. The second in this table we found by reasoning.

| cause | what happened | what we do now |
| --- | --- | --- |
| A cut was taken for the end of the overload. | A guard counted a layer as gone when it cut it. The sender went on for half a second more, and a fall in that time got a whole new grace. | The overload lasts until the furthest sender can have heard. |
| The overload only seemed to pass. | News of a rise nearby can overtake news of a fall three hops away. The guard then sees the group fit for a moment, and begins a new grace. | It is over only when the load fits at the lowest capacities of the last 0.1 to 0.64 s, which is how late news can be. |
| The first cut came so late that a second had no time. | It reached the sender at 1.4 s, and capacity had fallen again meanwhile. | The grace ends early enough for two cuts in a row. |
| Each cut only just fitted. | After a deep fade, four cuts in a row were each undone by the next small fall, half a second apart. This needs no grace at all. | The second cut of an overload leaves 1% of the air free, the third 3%, and later ones 7%. |

At first we let those two waits run side by side. On a fresh gateway a fall then came just as a cut reached its sender, the guard declared the overload over before it had heard of the fall, and the spell took 2.0 s.
The waits must be added: the cut has to have arrived by the last instant of which all news has come.

A group that gains or loses a link now carries its overload on. A guard that wakes from a pause gives no grace, since it cannot date the fall.

## The argument, and its limit

Let *L* be the time from a fall on any link of the group until the furthest sender has slowed down: 0.1 s to measure, 0.18 s for each hop of the news and of the cut, and 0.15 s for the sender. The first cut
reaches that sender by 2 s − *L* from the start of the overload. A further fall, of any size, can lengthen the spell only if it comes before that sender has slowed down. So the cut for it reaches the sender by 2 s
if the sender takes all of its 0.15 s, and by 1.85 s if it is prompt. Where *L* is too long for that, there is no grace.

So **however two falls are timed, senders are told of both within 2 s of the first, if two cuts fit in that time at all.** A longer spell needs a third fall while the second cut travels, and that fall must be larger than the margin.
No design can do without such a condition. A capacity that keeps falling by 10% a second outruns the margin in some of our tests, and on a path of seven hops a single cut takes 1.5 s.

## The options

Means of five small valleys of each kind (90 to 150 relays). Each cell has the picture against the relaxed optimum, the switches a stream-minute, and the longest spell.

| design | `evening` | `rough` | `gateway` |
| --- | --- | --- | --- |
| no grace | 0.967, 2.30, 0.8 s | 0.920, 4.47, 1.2 s | 0.890, 2.21, 0.85 s |
| one deadline at 1.5 s, as in the prototype | 0.970, 1.95, 2.55 s | 0.930, 3.79, 2.3 s | 0.921, 1.78, 2.5 s |
| the same, knowing when an overload has really ended | 0.969, 1.94, 1.7 s | 0.929, 3.88, 1.8 s | 0.918, 1.88, 1.75 s |
| **and leaving time for a second cut** | 0.969, 2.14, 1.5 s | 0.923, 4.14, 1.5 s | 0.908, 1.92, 1.55 s |

The third row is the better picture, and its spells were under 2 s here. But it has no argument, and 1.8 s in so small a sample leaves no slack. We took the fourth,
and then took the sender's 0.15 s off the grace too, which cost nothing that we could measure. (Some cells of `gateway` are of four valleys.) Raises that are under way keep a grace of their own: without it `gateway` lost 0.6 point, though it saved 0.26 switches.

## Winning some of it back

With a short grace there are more cuts, so it matters more that guards whose views differ cut more between them than is needed. On 12 to 16 evenings of 120 relays, where the noise is about 0.03 point:

| change | picture, in points | switches | kept |
| --- | --- | --- | --- |
| Only the guard of a stream's first link in the group cuts it for a slight overload. A later guard's cut would pass through that relay anyway. | +0.09 | −0.07 | yes |
| A new layer is not dropped ahead of its turn, if rivals will hear of it while they can still cut in time. | +0.07 | −0.01 | yes |
| Layers that are held on only some of a stream's links go first. | +0.08 | −0.03 | no: one more rule in the order of cuts |
| The margin for further cuts, from 1%; from 2% | −0.03; −0.08 | +0.02; +0.08 | 1%, which ended the one spell of 2.0 s |
| The grace ignores the furthest third of the streams. | +0.17 | −0.15 | no: it gives up the argument |

Our first guess had been that the long spells came from groups that change their members, and from holds that are raised in a grace. Neither was among those that we traced.

## The sender's own time

The bound that `constants.py` asserted left out the 0.15 s that a sender may take. With it, a fade three hops of news away from the eighth link of a path, at 180 ms a hop, comes to 2.07 s. No datagram can go faster,
so no design can mend that. The three assertions now say what does hold: 2 s on seven hops of 180 ms and on eight of 170 ms, and in the one remaining case if the sender takes 0.08 s.

## On whole valleys

The reference valleys on seeds 1, 2 and 3, with all of the above and with the barrier retuned for the shorter grace. No promise broke in 45 runs of 15 kinds. The longest spell was 1.5 s, and the slowest reaction 1.4 s.

| | picture | switches | longest spell, in s |
| --- | --- | --- | --- |
| `evening` | 0.973, 0.971, 0.968 | 1.75, 2.08, 2.01 | 1.3, 1.3, 1.25 |
| `thousand` | 0.933, 0.934, 0.9295 | 1.95, 1.98, 1.90 | 1.3, 1.5, 1.35 |
| `gateway` | 0.916, 0.907, 0.902 | 1.90, 1.98, 1.99 | 1.5, 1.5, 1.45 |
| `hubs` | 0.970, 0.966, 0.971 | 1.88, 2.00, 1.86 | 1.35, 1.3, 1.2 |
| `rough` | 0.921, 0.918, 0.927 | 4.06, 4.65, 4.04 | 1.3, 1.4, 1.3 |
| `storm` | 0.943, 0.944, 0.932 | 3.16, 3.45, 3.56 | 1.4, 1.25, 1.4 |
| `faults` | 0.956, 0.945, 0.956 | 3.78, 3.99, 4.06 | 1.3, 1.3, 1.25 |

With a grace of 1.8 s for every fall, the prototype had 0.973 to 0.978 on `evening`, 0.95 on `thousand` and 0.94 on `gateway`, with spells of over 4 s. That difference is the price of the 2 s. What bounds the rest is
the time that a raise takes, and [shortening that did not pay](air-in-advance.md).
