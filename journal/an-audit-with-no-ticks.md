# An audit with no ticks

**The problem.** Most promises say "at no instant", about quantities that look back: the best capacity of the last 2 s, a
path broken throughout the last 3 s. The audit must judge an evening of 600 relays, and also thousands of tiny chaos runs
whose faults last 10 ms.

**Options.**

- *Sample time on a grid.* Simple, and its cost is set by ticks times links. We did not build one, but compared with a second
  checker, written separately, that uses ticks of 50 ms. It misses a raise that overloads a group for 10 ms, and it reports a
  `stall` as needless when the crash that caused it fell between two ticks (2 of 120 chaos runs).
- *Step functions.* Every capacity, rate, hearing and state is a `Signal`, with sums, products, and the highest or lowest value
  of a trailing window. Each promise is then a line or two of arithmetic, exact to the microsecond. We chose this.

Without the optimum, it takes 1.2 s for an evening of 600 relays, and 5.6 s for 180 s of faults with rerouting.

Groups change as hearing does. We find the maximal cliques of every conflict that *ever* exists once, and split each by the
few conflicts inside it that come and go. A clique that is for a while part of a larger one can be left in, since its load is lower.

**The optimum** takes the rest of the time. On four instants of an evening of 250 streams:

| HiGHS stops at a gap of | seconds for each | sum of bounds | sum of answers |
| --- | --- | --- | --- |
| 0.1% | 1.38 | 617.16 | 616.70 |
| 1% | 1.15 | 617.16 | 616.58 |
| 50% | 0.07 | 618.84 | 582.51 |

Stopping at once would be 20 times quicker and would cost every `picture` 0.3 points, which is the size of the gains that we
tune for. We keep 0.1%, with a limit on branches and none on time, so that a slow machine gives the same verdict. HiGHS releases
the interpreter's lock, so threads are enough.

**How we know it is right.** Tests plant each violation just inside and just outside its limit. We also took 120 chaos records,
damaged each in four random ways (a line dropped or delayed, a rate raised, a refusal, preemption or stall planted, capacity cut),
and gave all 584 to both checkers. They named the same broken promises on 556, of which 179 had some. Of the other 28:

| cases | cause | outcome |
| --- | --- | --- |
| 12 | something shorter than the other's tick | ours stands |
| 6 | an `ok` with no grant before it | we had missed it: now `base` |
| 4 | a stream preempted on a route that existed for about a second, which it never used | we had excused it: now `preemption`. It was a real fault of the protocol |
| 2 | we compared a rounded time with an unrounded one, and so looked too far back | times are now rounded once, on reading |
| 3 | thinning to 0 just after a stream resumed; a listing of a stream not yet started | ours is stricter, and stays so |
| 1 | a refusal just after a route had changed | ours is stricter, and stays so |

**Wrong guesses.** Between two layers we interpolated quality; utility is the better reading, and both checkers now agree on it.
We divided `switches` by the time after each stream's first 5 s; it is now all active time, which gives a slightly lower figure.
We demanded a listing from a restarted relay that had never been asked for a stream. And we took a crashed relay to be deaf, so we
called a preemption needless when guards had rightly counted a conflict that no radio could know was gone.
