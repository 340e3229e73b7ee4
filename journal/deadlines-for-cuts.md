# Deadlines for cuts

**The problem.** Seven known wrong answers were overloads that outlasted 2 s. In each, the cut depended on a detour to a steward, or on being just deep enough. This page has the rules that replaced those dependencies, what they cost, and what is left. Numbers such as W15 are those of [the list of wrong answers](which-wrong-answers-no-design-avoids.md#all-51-items).

All figures are from the simulator, with one run for each seed. The evenings have 100 relays (seeds 8831 to 8833), and the storms 70 (8841 and 8842). The town has 150 relays, and is cut short at 55 s. Runs of nearly the same code differ by about 0.003 of picture in an evening, and by 0.03 in the town.

| | evening: picture | switches a minute | storm: picture | town: picture |
| --- | --- | --- | --- | --- |
| before | 0.971, 0.981, 0.977 | 1.7, 1.6, 2.3 | 0.914, 0.933 | 0.816 |
| all the rules below | 0.970, 0.980, 0.970 | 2.0, 1.5, 2.7 | 0.891, 0.920 | 0.830 |

The town also gains by [fewer changes of steward](#late-starts-in-a-town). With 600 relays, an evening went from 0.973 to 0.970, and kept every promise. The evening with faults had 0.957, and one start that waited 13 s while two relays of its path crashed in turn.
All these runs came before the fixes under [what the first version broke](#what-the-first-version-broke).

## A steward's deadlines

A steward now works out a group's past load from its dated readings, cuts and raises. An overload has ended only once there is a moment at which the group fitted, and every link's news of that moment has come.
A stream whose last moment for a cut comes before that is pinned to its base layer. This replaced the margins for slides and the old rule for a last cut. It ends a deep fall after a wobble (W15) and the storm's falling links, which took 2.4 and 2.7 s.

A cut takes first from the senders that it reaches within 0.85 s, and a pin does not count as making room. So a near sender is cut beside a far one when the report was late (W9). With the report lost for up to 0.9 s, and the far sender two to seven hops away, the longest of 36 overloads was 1.36 s.
Choosing among the nearer half of the senders, as before, gave 0.973 for the first evening and 0.864 for the town. We kept the safer order.

### Pinning in every overload

The exact rule pins in every overload. (Over 120 s, the town had 0.86 before.) It has since become [the rule](ending-every-overload-in-time.md), at far less cost.

| variant | first evening | town |
| --- | --- | --- |
| a pin lowers the stream's target, and any later fall prolongs an overload | 0.66 | |
| a pin leaves the target, and overloads are dated from the readings | 0.967 | |
| and raises leave 2.5 deviations free where an overload would pin | 0.968 | |
| and the guards' rules, and a stream that is sure to be pinned is pinned at once | 0.948 | 0.61, over 120 s |
| and cuts restore a headroom of 2.5, 3 or 4 deviations before any overload | 0.957, 0.941, 0.955 | 0.66, 0.67, 0.65, over 120 s |
| no headroom, every raise is remembered, and pins come early only in steady air | 0.949 | 0.775 |
| **the same, but slight overloads on links that fluctuate pin nothing** | **0.973** | **0.864** |

We first blamed the town's 0.6 on real overloads, and tried headroom. With that, the longest real overload was 0.2 s and the picture hardly rose. The steward had forgotten its raises, and so saw overloads in the past that had never been. Headroom was not tried again after that was mended, and is the next thing to try.

What remains is real. A group's fullest link moves by 4% a second, so it is slightly overloaded every few seconds. A report and a cut take 0.9 s over six hops, and the second pair of them would be late.
We exempt those overloads, since the exact rule takes far viewers to their base layers several times a minute. **So a slight overload that a deep fall prolongs can still last about 2.4 s.** That is a choice, and no proof: the exact rule would end it. `test_grace.py` has the expected failure.

## A guard's deadlines, and notices

A guard used to cut what it thought was the excess, and could do nothing about its rivals but become a steward. Now it pins its streams at their deadlines. If that cannot make room, it sends its rivals' guards a notice, and they keep the same deadline.
A guard stands in at once only if base layers no longer fit or it has promised a start, and it assumes that both directions have fallen.

We drew trees of up to seven relays on hops of 150 ms, with a steward that no stream crosses.

| draw | late overloads with the steward's deadlines alone | with notices |
| --- | --- | --- |
| one to three deep falls, and the steward dies in four runs of five | 7 of 600, up to 2.41 s | 1 of 900, at 2.02 s |
| one fall in a full group, some senders up to four hops further away, and it always dies | not run | 3 of 400, up to 2.26 s |

The first of these had base layers alone in a capacity that kept falling. Of the other three, one had a guard whose last load was stale, and a guard whose receipt is missing now allows for that.
In one the overload was slight, so the notice waited for the steward's answer. In the last, a rival's base layer had to go, and its sender was seven hops from the fade. A stand-in needs 1 s to learn of that stream. **Those two stay wrong.**
A notice at once for every slight overload would end the first, and was not measured by itself. The second needs a copy of the steward's books at each guard.

A notice is one message for any number of streams. So a steward on a sixtieth of a core no longer makes the cut of 400 streams late (W22), which took over 6 s.
A relay that is itself a starved steward ignores notices, and cuts only the excess. We feared that taking a gateway's 3,000 streams to their base layers would starve it further, and did not try that.

## Rivals with a long way round (W14)

The steward at the fade did not know whether a rival's start had been admitted, and began to search for it only after the fade. If the news of a start's fate is lost between two relays that only hear each other, it is now flooded as far as mail goes.
With ways round of four, five and nine hops, all 27 runs are in time. Floods are still held back in crowded air and among starved relays.
With no way round, the preemption that came late and was undone no longer happens. It had already gone before these changes, probably with the emulated radios' beacons.

## Two wrong runs of chaos

Both seeds pass after any change of timing, so each fix was applied to the commit at which its seed failed, and made it pass there.

- **95200061.** Three starts were admitted in a fade, and the news of two took 1.5 s. A start whose news is overdue ranks last, but it counted against no other start. Each fitted alone, so none was preempted. Overdue starts now count against each other, if their homes may let them send.
- **95200593.** A steward had lowered a stream's price so that its sender would keep a layer, allowing for the other zone's price of that time. That rose later. When our own group's price rose too, 32 s into a calm, the sender gave the layer up. The lowered price now follows the other zones' rises.

## Slow stewards and the optimum

On a sixtieth of a core, one round of a bargain takes 0.3 to 0.5 s, and the steward then rests for up to 6 s. So a bargain had three rounds, and closed unsettled.

| rule | speeds at which the mesh of loops reached 95% |
| --- | --- |
| as it was | 3 of 6 |
| a bargain may take 25% of the processor, not 8% | 4 of 8 |
| 50% | 6 of 8 |
| **a slow steward takes its pool's advice as it is** | 9 of 9, down to a hundredth of a core |

A random mesh of eight zones with fine ladders (`still_mesh(250)`) is no better. Its advice takes until 35 s to work out. From a fiftieth to a seventieth of a core it had 84 to 97% before, and has 76 to 92% now. Eleven other meshes had 98% or more either way.

## Late starts in a town

With 600 relays, 25 starts took over 10 s, and the slowest 27 s. There were two causes.

- A relay stood in for its distant steward whenever anyone came into earshot. Nearly all of those were idle, or members of the same zone. It now waits for the newcomer's announcement, and stands in only if that is busy in another distant zone. In a town of 150 relays that took the stand-ins of the first 28 s from 28 to one, and its late starts from eight to none.
- Any relay with two radios took over from a slightly junior steward after 5 s. In a town nearly all have two, so each takeover set off another wave, 5 s later. It now needs more radios, or twice the links.

Seven starts of the 600 relays are still late: six by up to 1.3 s, and one by 7 s. They were not traced, and the usual start there takes 4.8 s. The town's picture is 0.906, and was not measured before.

A restarted steward also ends its old term, whose routes used to go round. In a small mesh they now last 1.2 s after the restart, where they lasted 1.8 s. The evening with faults that had shown stalls of 12 s (seed 8301) no longer showed them before this change.

## What the first version broke

| what | cause | fix |
| --- | --- | --- |
| On hops of 400 ms, a start was admitted 2.1 s after a fade. | A notice stops no start, and the guard no longer stood in for one. | It stands in after a deep fall if it has promised a start. |
| A steward on a sixtieth of a core preempted 0.5 s late. | Its neighbour doubted it and pinned 400 streams at once, which was more work for it. | The allowance for an earlier overload is ten hops' delay, which is little on quick hops. A notice is sent again only if it has become much more pressing. |
| A backlog after an outage was late on six seeds of ten, and on three without the floods. | A start's fate was flooded whenever a relay crashed. | It is flooded only between rivals. Six seeds were still late, so the floods may not have been the cause. |
| A start evicted another after a restart (seed 100096100137). | Starts that only seemed to hold airtime counted as overdue. | Only those that may be sending count. |
| The last of 300 starts across a slow relay was late. | The new rules cost 3% more calls. | Most of those calls are skipped. Five seeds of six are in time. |

Seed 1091 showed an older fault. A zone kept offering a layer that it then declined, and each time another zone cut a stream to make room. It now offers that layer again only if it fits.

## Chaos, and real relays

Of 1,800 usual runs (300 from seed 96100000, and 1,500 from 96101000), three were wrong and one late. All three were waits for dead relays, and the two that we replayed failed before these rules too.
Of 300 runs aimed at stewards (from seed 100096100000), three were wrong and six late. One is in the table above. In 100096100249 a stand-in preempted a start of a high rank as it was being admitted, which is W20. In 100096100255 a stream stayed stalled for 19 s after several pauses, as it did before.

`make outside SEED=232027 ARGS=bad-air` was run twice on two cores, and had no late overload in 106 faults. One run at `017e4e53` had none either, so that fault (W11) is neither reproduced nor traced.
That older run kept every promise. The two new ones had nine and five late starts, on cores that other work shared, and some late reports of stalls.

## What no design avoids

[A review](which-wrong-answers-no-design-avoids.md#a-third-review) accepted the first two, and not the third.

**A preemption in vain (W20).** A large stream and a small one of a lower rank share a link six hops from their home, and it fades so that only one fits.

- In one history nothing else changes. The small stream must stop within 2 s.
- In the other, a link of the large stream six hops further on fades at the same moment, and shuts that stream out. The small one fits, and must run.

For 1.8 s, no news of the second fade can reach the home, and a sender needs 0.15 s to stop after a reading that is up to 0.1 s old. An admitted stream cannot be refused, and to wait breaks the 2 s. So in every design the first victim depends on what has arrived in time.
The same holds for a rival link that changed within the last hop's delay, when the buffer fills sooner than that. Telling guards their rivals' capacities beforehand would make such cases rarer, but could not end them.

**A new stream that gives way.** A start's home is six hops from a link, which fades as the start is being saved. The sender of the stream of a lower rank is six hops from that link the other way. In one history the start is admitted, and in the other its home refuses it.
No relay that can reach the old sender in time can know which. Stopping the old stream is wrong in the second history, so the only choice that is never wrong for it is to stop the new one, if that runs.

Neither proof covers the nearer cases, where news could come in time: a far zone two hops away, a rival whose capacity is constant, or two streams with one home. There we follow the decision to cut at once, and put the deadline before the exact rank.
The rule stays deterministic, in that each relay applies [one stated order](../docs/protocol.md#preemption) to what it knows, and the outcome once the news has come depends on nothing else.

**A starved home, and starved stewards.** Each sender must be told of its own cut, and the optimum must be computed. A processor can slow down after its streams were admitted, when it is too late to refuse them. So every design has a speed under which it misses the 2 s and the 30 s. That does not show that our speeds are the best possible.
