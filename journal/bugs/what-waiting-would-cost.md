# Three wrong answers that waiting mends, and what that costs

**Found by** a review of the proved limits. **These are not mended.** Each attempt is a patch in `journal/experiments/silence/`, and was run against the quick tests of its subject.

| wrong answer | attempt | it mended | it broke |
| --- | --- | --- | --- |
| A live rival that nobody can reach loses its airtime to preempted streams, upper layers, or two starts at once. | `never-take-dark-air.patch` reserves nothing beside such a relay. | All three expected failures. | 13 tests. Beside a dead relay, no start is ever admitted, and no stream rises. None would resume either. |
| A start is refused across a link that loses everything for 9 s. | `never-refuse-for-silence.patch` answers "ask again". | Its expected failure. | Four tests. No start toward a dead relay is ever refused, so its sender cannot learn that the viewer is out of reach. |
| Two neighbours with old disk images forget a seat in a power cut. | `trust-no-saved-seats.patch` takes every restarted relay's disk for empty. | Its expected failure. | One test. After a power cut, starts wait for the whole 11.8 s of the debts, even with every relay back. |

The first is a proved limit for preempted streams and upper layers. The brief promises them a dead relay's airtime, and forbids them a live one's, and `tests/protocol/silence/test_waits.py` shows that the same datagrams arrive in both cases.
The same holds where a start is decided just as its rival loses contact: to preempt for it is wrong if it was refused, and not to is wrong if it was admitted.

The others are choices. Each trades a wrong answer that needs a rare fault for a missing or late answer after a common one. A refusal after 9 s of total loss also names the silent hop, and is true of that time, since no stream could have crossed it.
