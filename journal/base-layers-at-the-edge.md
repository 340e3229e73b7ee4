# Base layers at the edge

Five cases in which a base layer got less than it was promised, or was disturbed more than it need be.

## Room for a base layer is the kernel's business

When a start's base layer had to displace upper layers, it was the planner that limited them. So a promise rested on policy: with a planner that limits nobody, a start was refused at a base load of 0.22.
And a base layer that was coming back, not starting, waited 12.5 s behind a budget that its rival was not using.

Now a base layer counts as load from the moment that it asks, and the cuts that end an overload also make room for it, though without dropping packets. Any waiting base layer takes back unused budgets, and a guard sets its
air aside before it raises upper layers. This replaced a special case in the planner, for base layers that had waited 2.5 s. Turning the new rule off changes an evening by 0.04 point, which is noise.

`airfare chaos --policy silent` and `--policy random` check that safety owes nothing to policy. The random one also offers and wants no layers at all, so a limit or a wish of none now counts as one layer.

## A stream that flaps

A stream is preempted over 95% and comes back under 94.6%. The gap cannot be wider, since it is promised back at 94.5%. So a wobble of 1.5% made it stop and start for ever.

| design | why, or why not |
| --- | --- |
| The home waits before it tells the sender. | Not built. It could wait longest, but the stream would keep lesser ones out without ever running. |
| The guard waits for a time after it last had to say no. | Not built. Every passing claim of a better stream would restart that time, past the promise. |
| The guard judges every preempted stream by the lowest capacities of the last few seconds. | Built. It made every single fade cost up to 4 s more. |
| **The same, from a stream's second preemption on, and only over a load of 85%.** | Chosen. The promise is itself in terms of the lowest capacities, so it is kept by construction. |

The time is what is left of the promised 10 s after the slowest possible return: 4 s on one hop, and 1.5 s on eight. In two minutes on three hops, a wobble with a period of 4 s preempted a stream 30 times, one of 7 s 17 times,
and random fading 23 times. The tests now hold those to 2, 2 and 4. A wobble that is slower than about twice that time still makes a stream flap, once in each period. Past a period of 20 s the promise itself requires that.

## Capacities in whole kbps

Capacities were rounded down to whole kbps. A stream whose load was just 0.95 on a lopsided link was then preempted, or lost a layer that was 30% of the optimum: three failures of chaos. A capacity now keeps its
fraction, which takes six more bytes when there is one.

## Thinned to nothing, and never told

A guard that preempts a stream drops its packets at once, if it believes that the sender is using its path. That belief could be stale in two ways. A stream that moved to a short new path was gone before the far end of the
old path knew, and so before the news of the preemption came home. A directed test failed 7 times in 12. The home now stays on a working old path for one round trip of it, plus one loss. And a relay beyond a break
went by the home's last word, although the stream was long since on another path. It now thins no further than the base layer.

Never thinning below the base layer would have mended both, but a deep fade would then overflow its link's queue. An acknowledgement in each `Offer` would be exact where our wait is only likely, but costs every start a message.

## A chain of ranks

[This](a-second-reading.md#what-breaks-and-is-not-mended) is not mended, but it now has a measured bound. In chains of up to 24 streams of 4 and 8 hops, at 180 ms and a loss of 5%, each stream was settled within 4 s, plus 0.3 s for each hop of
the streams above it.
