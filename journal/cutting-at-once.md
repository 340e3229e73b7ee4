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
Putting the make-up cuts back for those seconds changed nothing. Its picture was 0.927, so the spread of that storm's pictures may be chance.

A trace shows the cause. The senders were a second away, and both links kept rising and falling, so the first cut left a margin of 8% and took no stream to its base layer. The capacities then fell by about a fifth in each second.
Each later plan restored that margin, so the books always fitted once the cuts on their way had arrived. A margin widens only when the books do not fit, so none was ordered from 38.2 to 41.2 s, while the senders stayed a step behind.

Widening it whenever a fall puts the expected end past the deadline (`experiments/wider-margins-for-a-late-end.patch`) shortened the storm's longest overload to 2.3 s. That is still late, and it changed nothing in the small mesh below, so it is not in the product.
What is missing is a first cut that is deep enough for far senders on links that fluctuate. That would cost picture in every fade, and was not measured.

The two links' capacities, at the end of a chain with four, six or eight streams, give these longest overloads. So the fault is older than cutting at once, although the storm showed it only afterwards. `test_grace.py` has the expected failure.

| hops of 150 ms | under the grace (`017e4e53`), s | cutting at once, s |
| --- | --- | --- |
| 5 | 1.26, 0.88, 1.26 | 0.89, 0.90, 0.88 |
| 6 | 1.80, 1.80, 1.42 | 1.79, 1.82, 1.40 |
| 7 | 1.93, 1.56, 1.97 | 1.97, 1.59, 1.96 |
| 8 | 2.71, 2.11, 2.70 | 2.70, 2.11, 2.74 |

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

**Slow stewards had relied on the agreements.** On a thirtieth of a core, the mesh of loops later fell to 65% of the optimum, after an unrelated change of timing. We suspected thrift, but that had ended in time.
A relay that is behind rests for up to 6 s between plans, and a bargain closes after 3.5 s with no news. So each bargain had about one round before it closed, and only three or four fitted into the promised 30 s.

A steward now skips those rests while a bargain is open in still air. The bargain already limits itself to 8% of the processor.
With every rest forced to 6 s, the loops had 44% of the optimum before, and pass the 95% now. At twelve speeds from a twenty-fourth to a sixtieth of a core, a draft of this rule reached the optimum at eleven, and 82% at the slowest.
A later draft had 80% there, where the agreements had reached the optimum. That loss is open. Its result turns with the number of calls in a step, so an expected failure would not be stable.
The first rule also applied in new zones whose starts were still waiting, since those count as still. That turned a test of 60 starved relays, in which one relay still took turns 25 s after its processor had recovered. The rests now stay while any start waits.
Dropping all rests in still air did as well at six speeds, but would also have run surveys and plans that no bargain needs.

## Chaos

200 fresh runs from seed 88100000 had no wrong answer, with the first two rules and no agreements. Of 400 from seed 88200000, on all of this and other changes of the same day, three were wrong.

| seed | what |
| --- | --- |
| 88200220 | A stream was preempted for 1.2 s by the guess that stands in for an unheard rival. |
| 88200373 | The same guess took all of a group's airtime for 0.2 s, and seven stalled streams were preempted. We first thought that no steward had chosen them, but `a9306d50` does not change this run. |
| 88200179 | A start waited for 11 minutes. A relay had died just after it reported a dead neighbour's beacons. That report never lapsed, so the steward gave up neither relay, and kept the seats that they owed from a restart. |

None came from the cuts, and `3037eaa3` mends all three. It lets the guess preempt only once a dead relay's beacons would have stopped, and lets a silent member's reports lapse.
Since any change of timing can hide such a run, we replayed them at `fc55665f`, where all three fail. The first two pass with that commit's changes to the protocol, and the third with its rule for reports alone. None has a small test of its own.
