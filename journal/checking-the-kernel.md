# Checking the kernel exhaustively

**The problem.** Of 16 one-line bugs that were planted in the safety code, 8 passed every test. Whole relays cannot be copied, so their
interleavings could only be sampled. [docs/lab.md](../docs/lab.md#verification) says what is checked now; this is how it came to fit.

**Our own explorer, on the real functions.** TLA+ or SPIN would be far quicker, but they check a transcription, which drifts, and which a mutant
does not touch. The explorer is under 100 lines. The price is 10,000 to 30,000 states a second on a core, so the work was in making states few.

| model | first idea | what made it fit |
| --- | --- | --- |
| budgets | A poll and an answer between each pair that hear: up to 24 small machines. Not built. | A read is its own model. The budgets' model keeps only the least that each replica could show: about 40,000 states for a pattern of three links. |
| | Four announcements in all 740 patterns: 470,000 states in one of them, so five core-hours. | Three everywhere, and four on the sparsest triangles, where a guard has fewest ways to learn. |
| path | An entry held up in every feed: 163,000 states for two hops, and three did not end in 80 s. | A version is only "the latest, or not". Each case says which feeds hold entries up; the others lag but deliver the latest. |

| model | cases | states | core-seconds |
| --- | --- | --- | --- |
| `budget` | 794 | 34.6 million | 1,524 |
| `path` | 9 | 3.2 million | 265 |
| `read` | 2 | 80,000 | 4 |

The longest case takes 100 s. Three hops with a restart did not end in three minutes, so restarts are explored on two.

**What it found.** The explorer found no bug in the kernel. Stating what the budgets' model takes for granted found one in the shell:
[reads skipped idle neighbours](reading-idle-neighbours.md). One trace was a fault of my property: after a restart that the hop upstream has not noticed, a cut
further on can end without reaching the sender. The sender is then within the holds again or is silenced, so that is what is checked there.

**Mutants.** mutmut's runner skips properties, and has no place for bugs that are written by hand or for a model as the check. cosmic-ray was not tried, since it
rewrites files in place. So we take mutmut's operators, and fork a process for each mutant. 711 mutants take about 300 core-seconds: 710 die, and one changes
nothing. Two survived at first. One was the order of layers of equal worth, which no test pinned. The other removed the latch of a cut, and showed that the path's model
only followed cuts that were still latched. It now asserts that none ends before the sender is down to it.

**What the new link state costs,** with reads of idle neighbours and the hold-down, on 150 relays with 70 streams, one seed each:

| | picture | starts: median, slowest 1% | control, kbps a relay | processor, s |
| --- | --- | --- | --- | --- |
| evening, before (`eacb04d`) | 0.972 | 2.25, 3.45 s | 7.47 | 68 |
| evening, after (`844859f`) | 0.972 | 2.25, 3.47 s | 7.67 | 72 |
| storm, before | 0.928 | 2.23, 3.38 s | 8.09 | 56 |
| storm, after | 0.927 | 2.26, 3.87 s | 8.43 | 55 |

The slowest 1% is one or two starts. In a storm links go down, and a read next to one waits for the lost neighbour, which may be the cause.
