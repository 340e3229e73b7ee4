# A lease ended on a whole route

**Found by** a second reader of the fix for [faults in a row](faults-in-a-row.md).

**How it showed.** The [lease](faults-in-a-row.md) stalled streams that ran on without it:

| on eight hops, unless it says otherwise | without the lease | with it | now |
| --- | --- | --- | --- |
| every relay takes 0.4 to 0.7 s for a step, on four or eight hops: runs with a stall, of 33 | 0 | 22 | 1 |
| hops of 170 ms begin to lose 30%: of 14 | 0 | 4 | 0 |
| or 40% | 0 | 8 | 2 |
| hops slow from 2 to 170 ms, and lose 20% | 0 | 8 | 1 |

Among slow relays such a stall could last as long as they were slow.

**Causes.** A starved relay added a fixed 1.05 s to the lease, though a pulse can take far longer, and a starved home added nothing. The losses of all the hops add up, and the allowance for loss
comes only after nine lapses. And a hop that was found to have slowed gave up its spare time, while pulses were still dated as if it were quick.

**Fix.** While a starved relay hears its next hop, it excuses the pulse's whole delay, and so does a starved home. For 3 s after a lost pulse, the next go on in more copies.
A smaller allowance lets pulses be due that much later, and granted time is never taken back.

**Tried.** Dating each pulse by the quickest of the last eight was simpler, but on a route that had slowed it put off a real stall to 4.0 s.
More copies of only the one pulse after a loss still left a stall in one run of 150 at 25% loss. There is now none in 400.

**Cost.** Beside a starved relay, crashes in a row are reported as late as they were without the lease.

**Still open.** The last column, far beyond the promised 5% of loss. A home that gets no pulse for 3 s cannot tell that from crashes in a row. The lease stays, because the bug that it mends left senders at a stale rate for up to 5.6 s.

**On real processes** (`experiments/starve_a_home.py 0.7`, alternately, on a busy machine), 0, 220, 0, 0 and 0 of 1,194 answers were late with the lease, and 1, 0, 231, 0 and 45 without it. So it adds no late answers that can be seen.
But the home itself stalled 93 streams in one of those five runs with it, and 96 and 104 in two of seven after this fix, against none in five without it. In the one run that was traced no lease ended:
a neighbour declared the home silent, and the home then did the same to a neighbour. Whether pulses make that likelier is not known. After the fix, 0, 44, 0, 1, 197, 119 and 0 answers were late.
A stream also resumed after each of seven restarts that swapped a relay of its path between this version and the real 1.0.0.

**Tests.** Those of starved relays, slowing hops and loss in `tests/protocol/test_pulses.py`. The last two are expected to fail.
