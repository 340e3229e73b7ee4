# The last late cuts

**The problem.** Four known wrong answers were overloads that outlasted 2 s: a raise that crosses a fall, a lost report in a crowd, a dead or distant steward, and rivals with a long way round. We looked for one rule for all of them, and needed two.

1. **News that an overload may depend on is repeated until it is acknowledged,** in any air.
2. **A guard makes room on its own link at the last moment,** unless it knows that the right stream will stop in time.

The first two are fixed, and the third but for a deep fall that follows a slight one. The fourth is fixed where the guard is its own steward, and [is otherwise narrower but still wrong](#what-is-left). All figures are from the simulator, with one run for each seed.

## A raise that crosses a fall

[We had blamed](quicker-queues.md#four-tests-that-the-merged-changes-turned-red) a steward that skipped a plan. **That was a wrong guess.** With the skip everywhere, the known seed fails and 30 other draws of its mesh pass. Its report of the fall took 1.04 s over three hops, where 0.5 s is usual.
The guard's last news showed room, so it sent the report in two copies and did not repeat it. Meanwhile the steward filled the group. `test_crossing_raises.py` loses those copies on purpose, and fails with no skip too.

| rule | late, of 16 moments of the fall | when the cut arrives, s |
| --- | --- | --- |
| before, with the sender five hops beyond its contact | 16 | 2.18 to 2.29 |
| **every fall that is not plainly harmless is urgent** | 0 | 1.85 to 1.93 |
| before, with six hops | 16 | 2.06 to 2.46 |
| only judging the fall again when news of the raise comes, with six hops | 9 | 1.84 to 2.46 |

The product has both rules. Even a fall that seems harmless is urgent if it is the link's first in 20 s, because a steward leaves no margin in steady air, and a large raise could fill the group.

### The skip stays

We deleted it first, and three tests failed that pass with it. One had a real fault, which is mended. The other two are late by 0.2 s in queues that are known to be slow, so the skip stays as it was. **That choice still rests partly on those tests' draws.**

**A flood of 300 starts across a slow relay** took 10.25 s without the skip. It was [measured earlier](quicker-queues.md#the-flood-across-a-slow-relay) to save about 0.1 s there.

**The backlog after an outage** was answered 10.15 s after the last restart nearby. The 20.2 s in its message include the outage. Thirty streams that stop at once take three waves, which is the [known slow queue](quicker-queues.md#streams-that-stop-at-once). It is not mended, and each change of timing draws its result anew.

**The lossy 802.11 village** had a real fault. One relay's answers to roll calls took 1.7 and 3.2 s, while the calls reached it in 0.02 s. Seven starts waited for it. We took it that its mail went over a hop that is good only one way, and a member in a crowd now avoids a neighbour that has twice failed to acknowledge a letter.

The test also limits control traffic to 0.30 of the air, which turned out to be about the mean over seeds. Counting the letters showed two wastes. A far flood sent up to 288 letters among 24 relays, and roll calls were a third of all mail.

| rules, each with those above it | runs | with a stream unserved at 5 s | control's share of the air: mean | highest |
| --- | --- | --- | --- | --- |
| no skip | 7 | 2 | 0.28 | 0.36 |
| cuts are repeated in a crowd | 5 | 1 | 0.31 | 0.41 |
| a neighbour that loses mail is avoided | 5 | 1 | 0.31 | 0.39 |
| in a crowd a flood takes the links, and one other neighbour | 8 | 0 | 0.28 | 0.34 |
| **and a roll call serves for 0.9 s, not 0.5** | 8 | 0 | 0.27 | 0.35 |

One run's share varies by about 0.05, so these rows differ by little more than their noise. The test's own seed is in every row, and no row has the skip. Avoiding a neighbour at its first loss gave 0.32 over six runs.

## A lost report in a crowd

Repeating everything urgent had filled that village's air. Nine in ten of those repeats were of tables that are sent again when a neighbour comes back, and not of cuts. A relay that is short of airtime or time now repeats only changes that were themselves urgent, for at most 2 s.
With a guard that takes 30 ms for each event, the longest of three overloads fell from 2.16 to 1.85 s. With a steward as slow it fell from 3.8 to 2.5 s. The rest there is the steward's own steps of up to 0.5 s, which is the known issue of slow relays.

## A dead or distant steward

A stand-in could already stop a near stream in place of a far one, but only once the far one's lead had come, six or eight hops after the fall. By then its own far streams were out of reach too.
The guard's last news says how many base layers its rivals have. The stand-in now counts what nobody has claimed of those as a straggler, and likewise a stream that is claimed and has no lead. It needs no copy of the books.

| tried | result |
| --- | --- |
| The stand-in always assumes the worst. | Streams gave way although the first steward had been in time. `Settled` now says whether a preemption will be late, and otherwise relieves the stand-in. |
| A steward settles only when every part of a stream has stopped. | Old claims of a preempted stream put that off by 0.8 s. They no longer count. |
| It assumes the worst even if its own receiver has not answered. | A saved run of chaos had two needless preemptions. Such a link is left out now, since its streams are probably about to stall. |
| It assumes the worst of rivals that have had time to report. | The same saved run had one, with one of ten further draws. The assumption now ends 1.35 s after the fall. |

The known meshes are all in time now, and two of them pay for it with a stream that gives way out of rank for a few seconds. The audit reports that, although it follows [the stated rule](../docs/protocol.md#preemption).

We then played 80 fresh meshes of `falls.py` for each trouble, chosen so that base layers no longer fit and every sender is at least four slow hops away.

| trouble | late overloads: before | after | preemptions out of rank: before | after |
| --- | --- | --- | --- | --- |
| none | 2 | 0 | 0 | 3 |
| the steward dies | 2 | 0 | 0 | 3 |
| a second fall | 6 | 5 | 1 | 3 |

Four of those five are unbroken overloads that a second fall prolongs, and are the same before and after. They look like the proved limit of a second fall, but we did not trace them.
**The fifth stays wrong.** Its stand-in dated the overload from the slight fall before it. [A patch](experiments/date-a-stand-in-from-the-second-fall.patch) ends it in time, but both its forms made a stream of the saved run 100083011000 resume late. Three other draws of that run passed, and the failure was not traced, so the patch is not in the product.

## Rivals with a long way round

The expected failure hid a worse fault. With a way round of five hops or more, the flooded preemption arrived, but the search for the rival ended at four hops. The stream resumed 3 s later, **and the overload then lasted for as long as the loss.**

- The preemption of a running stream, and a report that needs one, are now flooded at once where they pass between rivals. That saves the 0.6 s in which a loss is noticed. Such floods may use only half of a relay's allowance.
- A search goes on for 16 hops if a flood has come from that far, or if the rival's beacons still come after 7 s.
- A guard that is its own steward makes room itself if the rival's contact does not confirm the preemption, or there is none.
- A rival that joined again after a long silence lost its airtime with its old session, 2 s before its new claims came. It now keeps it for 3.5 s.

### What is left

A steward that is not the guard makes no room for a contact that is silent. We tried that three ways: after a round trip, with quicker floods and answers, and once the contact takes no rulings. Each ended most of these overloads, and each failed four to eight cases of `test_preemption_with_a_way_round.py`.
There the rival's own steward stops the right stream by a way round of two or three hops, and the word of that comes just after the last moment. Those tests demand the right rank, and we did not change them.
So an overload lasts 2.4 s with nine hops round and six more to the sender, and up to 9 s if the fade comes just as the rivals' sessions end. This is no proof. A guard that knew which steward owns each rival, and had its receipt, could tell the two cases apart.

## What it costs

These are evenings of 100 relays and 42 streams, with seeds 7721 and 7722. No promise broke and nothing was preempted, so they show only the cost of the reports. Runs of nearly the same code differ by about 0.003 of picture.

| | picture | switches a minute | control, kbps |
| --- | --- | --- | --- |
| before | 0.9764, 0.9757 | 2.66, 1.65 | 5.64, 4.97 |
| repeats in crowds, floods, stragglers, and judging a fall again | 0.9754 | 2.68 | 5.70 |
| and urgent reports of all falls that are not harmless | 0.9748 | 2.81 | 5.81 |
| all the rules | 0.9734, 0.9758 | 2.74, 1.63 | 5.92, 4.92 |

The last three rows have no skip. We did not measure storms or towns, nor how often chaos now finds a preemption out of rank.
A saved run of chaos (100083506155) was late by 0.2 s while reports were urgent on links that carry nothing yet. They no longer are, but that run is late with two of eight other draws before these rules, and with four after.
