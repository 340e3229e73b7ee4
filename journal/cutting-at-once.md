# Cutting at once, and what may wait in an overload

**The problem.** Seven of the known wrong answers were late cuts. A steward spent most of the promised 2 s on a grace, in case the capacity came back, and several mechanisms then defended what was left. Preemptions also waited for news that might change whom they hit.

All figures are from the simulator under a rooftop's rules, with one run for each seed. The evenings have 100 relays and 120 s (seeds 8831 to 8833), and the storms 70 relays (8841 to 8843).

## What each step costs

| | evening: picture | switches a minute | longest overload, s | storm: picture | switches a minute | longest overload, s |
| --- | --- | --- | --- | --- | --- | --- |
| before | 0.976, 0.966, 0.983 | 2.9, 2.3, 1.8 | 1.30, 1.32, 1.30 | 0.927, 0.979, 0.968 | 6.7, 5.0, 5.0 | 1.30, 1.30, 1.32 |
| cut at once, with no dated reports or make-up cuts | 0.976, 0.967, 0.983 | 1.8, 1.7, 2.1 | 0.64, 0.42, 0.62 | 0.932, 0.977, 0.965 | 7.0, 6.2, 4.6 | 1.60, 1.00, 1.26 |
| and the deadline before the rank, and no pools' agreements | the same | the same | the same | not run | | |
| and preemptions first, mesh time and receipts | 0.976, 0.966, 0.983 | 1.8, 1.5, 2.0 | 0.64, 0.63, 0.62 | 0.914, 0.977, 0.966 | 6.2, 6.2, 4.5 | 1.47, 1.00, 1.13 |

We expected 9% more switches, and the evenings had fewer. The first storm also has two late starts in every version.

**One run of that storm broke the 2 s.** At `657665a1`, between the last two rows, a group of two links was over its limit for 3.8 s from 38.9 s on, with no fault. Its capacity fell to a third in 4 s, while its conflicts came and went. The steward kept cutting, but for 3 s its count of cuts stayed at one, so the margin never widened.
Putting the make-up cuts back for those seconds changed nothing. The likely cause is that ordinary plans kept lowering layers just enough, so that no cut with a margin was ever ordered. That is not confirmed, and it is not known whether the grace avoided it. Small changes of timing hide it, so it has no test. Its picture was 0.927, so the spread of that storm's pictures may be chance.

Two marginal tests of late starts after an outage (`test_late_answers.py`) passed before these changes and not after. The first turned with the second row. That is not traced.

## The grace

A steward now cuts its own groups at once. Only a junior steward still waits for its senior, so that the same airtime is not cut twice.

Dated reports and make-up cuts are deleted. We feared that they also made a steward choose near senders when a report was late. In a mesh built to show that, with the report lost for 0.7 s and a sender five to seven hops away, the overload lasted 2.2 to 2.5 s both with them and without. Under the grace it lasted that long with no loss at all.
The far stream is taken to its base layer, which makes the group seem to fit, so no nearer sender is cut.

## A pending start

A guard cannot know whether a start that it has promised has been admitted. [Waiting for that news](bugs/a-pending-start-evicts-in-a-fade.md) let an overload last 4.5 s. The fades below are aimed at the admission of a far start of a higher priority.

| rule | of 48 runs: late overloads | preemptions out of the old rank order |
| --- | --- | --- |
| wait for the news | 8 | 0 |
| the start ranks last at once (`experiments/pending-starts-yield.patch`, measured earlier) | 0 | 32 |
| **it ranks last once the news is overdue** | 0 | 14 |

Such a stream resumes within 4.2 s of the fade on six hops, and 6.7 s on eight. The published rule now says so, and the audit and the check from outside follow it: for a round trip and a second, a new stream may give way to any other, if there is no room. A checker that knows only the old rule calls these preemptions wrong.

Two designs were not built. Preempting the lower rank at the deadline would evict a stream for every far start that is then refused. Telling the stewards before a stream sends would cost every start a round trip.

## A new steward's roll call

A steward that takes office in a fade waits for its rivals before it preempts, since a large stream may turn out not to fit. We drew 900 trees of up to seven relays, with one to three deep falls. In 396 of them the steward died within 1.2 s of the first. A preemption counts as needless if the stream runs again at the end.

| rule | late overloads | runs with a needless preemption, of 470 with any |
| --- | --- | --- |
| wait, timed from its own fall | 11 | 50 |
| never wait (`experiments/preempt-without-waiting.patch`) | 10 | 84 |
| **wait only after a single fall** | 10 | 52 |
| and the receipts below | 3 | 53 |

We had meant to delete every wait. That ends no more overloads in time, and stops a stream for 1 to 3.5 s in plain fades with no fault. So the wait stays for a single fall.

## Receipts

The other ten had nothing to do with waiting. In all of them the steward had died.

- A guard asked for a receipt before its reading was in the mail, so any earlier letter passed for one. A receipt for one request also cancelled every later request. Mending both ended five.
- A deep fall that seemed harmless by a dead steward's last news asked for no receipt. Asking ended two more.

**Three are left,** all on hops of 150 ms with the steward three hops from a guard. They last up to 2.7 s, because the missing receipt and a successor's roll call take a second each. `test_dying_stewards.py` has the expected failure.

## Slow stewards

A plan that spanned two steps compared the time at its start with the present time, and so put every preemption off until the next plan. On a sixtieth of a core that was over 8 s away. With that mended the overload was 3.7 s too long. Sending preemptions before any layers are chosen brought it in time, with 0.25 s to spare.

**What is left.** If a rival's link fades, no guard can help, and 300 rulings take that steward 3 s after 2.5 s of planning. A sixth of a core is in time with 1,500 streams.
Refusing starts beyond a steward's speed would not help, since a processor can slow down after it has admitted them. One message for all of a link's streams would help only where the steward is not their home too. Neither was built.

`make outside SEED=232027 ARGS=bad-air` was run once on three cores, and had no late overload in 48 faults. One new stream gave way under the rule above, and four starts were late.

## A slight fall and then a deep one

[That case](bugs/overload-while-capacity-slides.md) remains on eight hops of 150 ms, at 2.3 s. It takes 1.95 s on seven, and 1.7 s on six.

## The pools' agreements

[Pools](pools-of-zones.md) were added when bargains failed, and nobody measured them again once bargains were mended. Their binding agreements are deleted, and bulletins now serve only for advice. Thrift ends when the air is still.

Three calm valleys of 100 relays (seeds 8851 to 8853) had pictures of 0.9983, 0.9998 and 0.9980 before, and 0.9987, 0.9996 and 0.9982 after. Switches fell from 0.47, 0.32 and 0.30 a minute to 0.34, 0.32 and 0.25. The tests of the optimum pass, and the dips' expected failures still fail.
One test of late swaps had passed only because an agreement kept its layers. Its large layer fitted after 15 s, against its own premise, and now fits only late.

## Chaos

200 fresh runs from seed 88100000 had no wrong answer, with the first two rules and no agreements. Of 400 from seed 88200000, on all of this and other changes of the same day, three were wrong.

| seed | what |
| --- | --- |
| 88200220 | A stream was preempted for 1.2 s by the guess that stands in for an unheard rival. |
| 88200373 | A stalled stream was told `preempted` for 1 s after its home's pause, although no steward or guard had chosen it in the last 8 s. This is not traced. |
| 88200179 | A start had no answer after a recovery. This is not traced. |
