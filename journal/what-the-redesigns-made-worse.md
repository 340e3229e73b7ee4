# What the redesigns made worse

## The problem

After the ledger, the handling of silent neighbours and the identifiers were replaced, five scenarios that pass at `938e6bbb` had become expected failures.
Fresh chaos had also found streams that never resumed, and a refused stream that was listed later. We traced each, by printing every session's phase on the old code and on the new.

## Streams that never resumed

There were three causes, one each in the system, the simulated sender and the judge.

**The system (seed 60144, and a scenario).** A stream that its home has recovered without its rank applies like a start, and a start spares every seat. A preempted stream keeps its seat for ever.
A start is then refused, but a recovered stream has had its `ok`, so it stayed stalled for good on air that was 14% used.

| option | why, or why not |
| --- | --- |
| Call it an accepted cost, and change the judge. | The stream may have had its `ok`, and the air is idle. |
| Leave out every seat whose stream asks for nothing. | A dip of 3 s would then cost an admitted stream its place. |
| Admit it at the lowest rank. | A path's rank is fixed, so it would need a move to get its own back. |
| Wait 4 s for an empty seat, so that it always resumes within 10 s. | Seats are promised for 10 s, and a wait is better than a squeezed start. |
| **Leave out seats that have been empty for 10.5 s.** | Chosen. It keeps that promise, and only recovered streams use it. |

Seed 60144 now resumes, but 2.9 s late, because its rival's seat appears only when the route is whole again. None of these options but the last was built.

**The simulated sender (seeds 40085 and 70058).** It applied a pushed grant before it had subscribed, and so showed the new run's unranked version. The daemon passes on no grant until it has answered the subscription. Now neither does the simulator.

**The judge (seed 60002).** The home crashed in the instant of the `ok`, and the sender shows no version. That looks just like a lost `ok`. The judge now excuses such a stream in full air, if the crash came within 0.5 s.
It also called a start that began stalled after a crash a false stall (saved run 50002568), which the ledger's rule of rank allows.

## A refused stream that was listed

In seed 50334, a start reached one neighbour, the home lost its disk, and the neighbour stayed dead. After ten minutes the home refused the retry, and saved nothing, since it no longer waited for anyone.
This is no proved limit: the retry's number names a panel that the home never read. The home now saves that refusal, and keeps it out of sight for a week, like a stop.
The home renumbers the retry before it judges it, so the doubt is carried in the new number, which is odd. A set of names would have been lost in a restart.
Saving every refusal while a neighbour is missing was the simpler rule, but a neighbour that is gone for good would have cost a commit for each refusal, for ever.

A retry with no number still looks like a new start.

## The five scenarios

A scenario was shrunk while `938e6bbb` had to pass it, so other seeds favour that commit: the dip below failed 1 of 20 seeds there and 20 of 20 here.
[`compare_commits.py`](experiments/cues/compare_commits.py) stretches the events in time instead, and plays for longer.

| scenario | fails at `938e6bbb` | before the mends | cause |
| --- | --- | --- | --- |
| A start that is asked about while its home catches up | | | The seats above. Mended. |
| A power cut just after a start | 0 of 20 seeds | 20 of 20 | A follower's rank was saved a second later, to share a sync. It is now saved at once if the follower shows no version. The library shows one, so it costs the evening nothing. |
| Starts after a power cut, among short streams | 0 of 20 | 4 of 20 | A start that queued while its home's panel changed was renumbered only when it had its airtime, and then queued again. It is now renumbered at once, and keeps its place. |
| A start behind one whose home crashes before the `ok` | 1 of 20 late | 5 of 20 late | The recovered start gets `ok` and keeps a seat until its stop has crossed the path, where it used to be judged afresh. That is 1.8 s longer, which lets the next crash catch the start behind it. **Open**, as a cost of the rule of rank. |
| Utility after a home's crash | 20 of 20 | 20 of 20 | **An old bug with a new test.** `938e6bbb` has the same dip at 44.34 s, and the scenario ends at 44 s. |

Our first guess for the late ones was that a home now takes longer to say that its streams are back. The times were the same to within 0.3 s. A plain backlog, with no fault, takes the same 1.1 s a start as before.

**A sixth scenario fails, and is not mended:** a backlog of 24 short streams on a ring. If three happen to be admitted together, the air looks full and the rest are refused by 30 s. Otherwise they are served one a second.
With other seeds, `938e6bbb` took the slow way in 3 of 12 and ended just in time, by 43.4 s. The new code took it in 5 of 7, and 3 of those were late. We did not find out why, and the samples are small.
Counting a seat sooner would bring the refusals about, but could refuse a start that fits, so we did not try it.

Seed 70168 is the old dip just before a start that has waited 40 s: upper layers make way 0.17 s before its `ok`.

## The saved runs

We played all 102 saved runs on the new code. The 16 that have no replacement kept every promise. Four backlogs had become late, before the renumbering above.
Five runs have one of the old dips in utility, and one the old stream that is thinned to nothing. Two end with a stream that is a few seconds late in resuming, as they did before.
