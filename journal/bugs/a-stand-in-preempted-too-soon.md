# A relay that stood in for its steward preempted the wrong stream

**Found by** a tester of the guard, with a late steward. Random dips in the simulator then showed it with no fault at all.

**How it showed.** A link fell so far that a large stream fitted on it alone, but not in the whole group. A small stream of a lower rank, which should have run on, was `preempted` for a second or two.
Each of 400 runs had one to five dips of one link under three to seven streams, and every preemption was compared with the rule. With a healthy steward 4 of 200 were wrong, all on hops of 150 ms. With a dead or paused one 5 of 200 were.
The audit passed them all, because it adds up every stream of a higher rank, even one that is shut out.

**The cause.** The rule is not monotone: with more load in the group, a large stream drops out and a small one fits. So it is wrong on part of the facts, and two places applied it so.
On slow hops a guard's relay becomes a steward at once, and its first plan knew only its own link. And a guard with a dead steward had to guess at its deadline, 0.1 s before its own roll call would have ended.

**The fix.** A steward that takes office during an unsettled fall preempts nobody until its rivals have answered, or until that preemption would otherwise reach its sender over 1.4 s after the fall. The guard still drops the streams that surely do not fit.
A guard that would have to guess becomes a steward four hops and 0.2 s before its deadline. None of the 400 runs is wrong now.

**The cost.** A stand-in's preemption can come up to four hops later. That is timed from its own link's fall, so an older overload can outlast the 2 s.
In chaos seed 100061600489, among starved relays, one lasted 2.38 s, and did not with this wait switched off. The wait stays, since the wrong preemptions needed no fault.

**What is left.** A link that base layers fill, and that falls to a tenth, has half its buffer full after 0.3 s. On slow hops no rival can answer by then, so the guard still guesses. Waiting would overflow the buffer. That is an expected failure.
A steward also rules on the first news of a fade, although the link's other direction or another zone may be about to shut a larger stream out. In 400 random trees with one lasting fade, 7 runs preempted a stream for a second or two in that way.
Waiting for that news would delay nearly every preemption by up to a path's round trip, which the 2 s do not leave on slow hops. That was not built, and is an expected failure too.

**The tests.** Those on a late steward and on a relay that stands in, in `tests/protocol/zones/test_deep_fades.py`.
