# One author for a link's capacity

**The problem.** Each end of a link measures only the direction in which it transmits, but each published its figure for both. On a lopsided
link the guards then disagreed on the load. One link stayed at 115%, and a start was refused beside a link that was only slow the other way.

| option | |
| --- | --- |
| both ends use the lower figure | Safe, but it wastes the faster direction: half of it, where the way back is half as fast. Not built. |
| **only the guard publishes, and the receiver copies** | Exact. News of a fade takes one more hop to those that hear only the receiver. |
| that, and the receiver warns early from its own direction | Wins the hop back. Dropped on paper: the two figures are a hop apart in age, so a rise and a fall within one hop, or a fade that is applied twice, would preempt a stream that fits. |

**What the hop costs.** The worst case is 0.1 s to measure, three hops to a rival's guard, and seven from there to the home. At 180 ms
that is 1.9 s of the 2 s. `tests/protocol/test_capacity.py` runs just that at 5% loss. On 150 relays with 70 streams, one seed each:

| | picture | reaction | `overfull` | control, kbps a relay |
| --- | --- | --- | --- | --- |
| evening, before | 0.972 | 0.70 s | 0.0006 | 7.03 |
| evening, after | 0.973 | 0.65 s | 0.0009 | 7.36 |
| storm, before | 0.928 | 1.15 s | 0.0031 | 7.72 |
| storm, after | 0.929 | 1.15 s | 0.0052 | 7.95 |

The bytes rise because a receiver's copy no longer shares a datagram with its own readings of the same instant.

**Two holes that it opened, or showed.** A receiver could now show a budget beside a capacity of 0 that was out of date, and rivals ignore a link that
is down. So a round counts as stored only beside a capacity. For the same reason "the lowest copy counts" was not cautious at 0: a link is now
down only if every copy says so.
