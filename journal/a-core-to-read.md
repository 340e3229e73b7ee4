# A core to read

**The problem.** The first core kept its promises, and nobody dared to change it. `Flow` had 32 fields, life cycles were products of flags, and four files imported each other in a circle. Prices and safety shared functions,
so a change to either could break the other. Of 16 one-line bugs planted in the safety code, 8 passed the tests and the chaos batch.

## Options

| option | for | against | outcome |
| --- | --- | --- | --- |
| Rename and split what was there. | Every step keeps the tests green. | Most flags served one design: a preemption that was final, and so had to be saved, awaited, and sometimes taken back. They would all have stayed. | Not built. |
| Write the rules again in a specification language, and check that. | A mature checker. | It checks a second text, and the planted bugs were all in the first. | Not built. |
| Pure functions for what makes overload impossible, explored as they are, and a shell rewritten around them. | One text. Policy cannot break a promise about overload. | A rewrite of `guarding` and `sessions` in one step, and more calls for each event. | Chosen. |

What made the rewrite small was [making preemption a state](preemption-is-a-state.md). Pledges, verdicts and reprieves went with it.

The kernel takes values and returns values. Policy reaches a guard only through `Advisor`, and a home only through `Buyer`, and the explorer replaces both with an adversary ([checking-the-kernel.md](checking-the-kernel.md)).

## The measures

For `protocol/`, by one count of the syntax tree on both sides. A decision is a branch, a loop, a filter or a boolean operator. Lines leave out blanks, comments and docstrings. Fields are counted in every class that has one, structs too.

| | `557a160` | now | `kernel/` alone |
| --- | --- | --- | --- |
| lines | 4,208 | 6,607 | 227 |
| decisions in 100 lines | 37.3 | 28.8 | 22.0 |
| branches of the mean function, and of the worst | 4.1, 27 | 3.3, 17 | 2.6, 6 |
| fields of the median class, and of the largest | 4, 32 | 4, 18 | 2, 5 |
| chains such as `a.b.c.d` | 110 | 112 | 0 |
| assertions | 3 | 29 | 7 |
| enums | 5 | 18 | 4 |
| files that import under `TYPE_CHECKING` | 4 | 0 | 0 |
| lines of the longest file | 457 | 340 | 123 |

It is 57% longer. Some of that is conditions with names, and some is new work: seats, the planner, quorums that survive dead witnesses, and a transport for bad air. The number of decisions has *risen* by a fifth, and their density is still
far from h11's 15. Chains have not fallen at all: the shell still reaches through `peer.lane(...).feed`.

## A new reader

A reader who had seen none of it was given only the repository.

- They explained correctly why two guards cannot take the same air, and what happens in a fade.
- They added a field, the narrowest capacity on a path, from the guards to `airfare why`. It took five source files ([the patch](experiments/a-new-field.patch)).
- In doing so they found a bug: an explanation could be sent before the hops further on had answered, and so name the wrong group.
- Twelve things tripped them, and five statements in the docs did not match the code. The worst were one name with several meanings, a latch whose purpose was not stated, and having no map of which entry carries news in which direction.
  `ARCHITECTURE.md` now has that table and the way of a `why`.

## Processor time

We aimed to stay within 15% of the first core, and missed. On 600 real processes, run alternately three times each, a relay takes 1.48 to 1.59% of a core against 1.22 to 1.34%: **24% more** at the medians, and 17.4 MB against 14.9.
It has no one cause. In a profile of 150 relays, plans take 28% of the time, of which the planner is under a third, and reading datagrams takes 37%. There are more of those too, since [idle neighbours are read](reading-idle-neighbours.md) now.

We tried [planning less often](experiments/fewer-plans.patch) while no base layer waits: every 0.4 s in place of 0.15, and 0.8 s in place of 0.5 for bids. The picture stayed at 0.973, but only 15% of plans went, or about 4% of the time. That did not pay for one more state in the guard.

## Wrong guesses

- We expected the rewrite to cost nothing. More calls for each event add up, and Python charges for each.
- We expected the kernel to be where the bugs were. The explorer found none in the new rules for a hop, cuts, preemption and admission. Chaos and the independent check found many in the shell: steps with no bound, one-way loss, seats counted twice.
  A small kernel shows where *not* to look.
