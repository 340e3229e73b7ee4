# Saved runs that flip between "in time" and a wait of 22 s

**Found by** chaos runs 911305654, 606902353, 607601413, 607200210, 61800085 and 204802810. They are traced, and open.

**How it showed.** At any small change to the protocol, some of these runs reported a start with "no answer for 22 s", and others ceased to.

**Why they flip.** The 22 s count from when the start was first sent, which was in or before an outage. The promise counts from when everything near its home works again.
By that clock most of these starts take 10 to 14 s, so they are just over the limit, and nothing jumps by 12 s. With twelve other seeds, 911305654 was late 8 times, 911405481 9 times, and 62001377 and 72102979 4 times each.
The last three were in time with their own seeds, and were not traced.

**What holds them.** These are the guards' rulings on one late start of each run. Times are the run's.

| run | due | answered | what it waited for |
| --- | --- | --- | --- |
| 911305654, seed 2 | 36.0 | 38.4 | Its home restarts at 26.0, and has recovered at 27.4. Three restarted relays repay their debts by 28.9, and a round confirms that at 29.9. Until 33.4 it queues behind other starts. At 34.7, with its path half reserved, **a repaid debt counts again** for 1.1 s, and it must reserve afresh. |
| 607601413 | 26.6 | 27.1 | Its first link is back at 16.6, and the debts hold it until about 21. Then it queues while other starts fill its group from 4% to 82%, and is refused. |
| 606902353 | 27.0 | 30.9 | Its home restarts at 17.0, and the debts hold it until 22. It queues behind other starts until 28.3, on a path whose first link fades meanwhile, and takes 2.6 s to reserve and be saved. |
| 607200210 | 62.1 | 64.6 | It queues behind another start until a neighbour crashes at 45.3. It leaves room for that one, first as silent and then as a debtor, until 53.8. A second has died at 53.6, and is left 48% until about 63, while seats take 64% and the start needs 13%. |
| 61800085 | 44.0 | 44.9 | Its home restarts at 21.0, and the debts hold it until 25.3. It then queues behind short streams. At the end each takes about 45% of the group, and one is admitted and stopped every 1.25 s. |
| 204802810 | 10.66 | 10.68 | No fault. From 4.4 to 10.2 it queues behind short streams, in the groups of two channels. |
| 606600613 | 27.0 | 41.1 | The last restart is at 17.0. One debtor neither repays nor says how far its links have faded, so it is left all the air until its debt lapses, at about 28. The start then queues behind short streams until 40.0. |

So a restart takes 4 to 5 s of the 10, or all of them if a debt has to lapse, and the backlog that has built up in the outage takes the rest. In none of these did a debt lapse and begin again.

**The repaid debt that counts again.** A receiver withdraws its echo whenever it is in doubt, which can be just because an idle neighbour has turned busy. The echo also lists the debts near it, and which are repaid.
So the guard forgets that a round has confirmed a repayment. When the echo is back, it leaves the whole debt free until another round has ended, and starts give up what they had reserved.

**What was tried.** A receiver in doubt that knew of a repaid debt sent an echo of round 0, which every release takes for none, but which still lists the debts. That is a few lines in `View.refresh_echo`, and it ends this wait.
It made four late runs timely, among them seed 2 of 911305654, and made 912600481 late. But that was chance. Over 70 runs of seven of these scenarios, mostly reseeded, 35 were late with it and 38 without.
In the 40 of those where it was measured, the mean time of an answer moved by 0.04 s. That does not pay for a change to the signal on which every reservation depends, so it was taken out.

**The rest.** A start in such a backlog fits at every moment, so [refusing it would be wrong](streams-counted-twice.md), and each turn needs a round and a commit.
The debts and the share of a silent neighbour are what keeps a start from being [squeezed in](silent-neighbours.md). No change to those rules was tried.

**Tests.** `test_a_repaid_debt_needs_no_second_round_after_the_receiver_has_been_in_doubt` is an expected failure, and the test after it shows what a cure must keep.
The runs are in `tests/lab/chaos/test_past_failures.py` and `tests/protocol/test_late_answers.py`.

The inquiries that came with [rosters](a-resumption-beside-a-silent-rival.md) tipped three runs into lateness, and three out of it. Two of the first are the saved runs 71900579 (25.4 s) and 911405481 (21.7 s). Later changes to the protocol tipped 71900579 back into time, which was chance and no cure.
With three other seeds each, those two were late in six of six runs before that change, by up to 27.2 s, and in four of six after it.
