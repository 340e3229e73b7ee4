# What chaos found

**The problem.** The first protocol kept every promise on a calm hamlet, which says little. Its weak moments are a few
milliseconds wide (between a sync and an `ok`, between a hold and its echo), and a fault at a random time seldom lands in one.

**The design.** A run is a small random mesh in the simulator, about half a CPU-second with its audit. Faults are aimed while it
runs: a saboteur sees each output of each relay before it takes effect, and strikes on a cue. The alternative was to run once, find
the moments, add a fault and run again, which costs a run for each fault; we did not build it.

Beyond the loss, delay and faults that [the promises](../docs/promises.md) assume, some of them cannot be kept. Each hazard therefore excuses named promises, where possible only for
a span, and a `recovery` check catches whatever begins under an excuse and never ends. That check found the first deadlock.

## Does it find bugs?

Planted from the tests by monkeypatching. Runs that broke the expected promise, of seeds 1 to 200:

| bug | promise | runs |
| --- | --- | --- |
| `ok` before anything is saved | `durability` | 32 |
| `ok` before the witnesses have it | `durability` | 24 |
| `ok` before the sync | `durability` | 8 |
| answering before catching up | `durability` | 56 |
| a hold without its echoes | `overload` | 9 |
| a neighbour's silence goes unnoticed | `stale` | 16 |
| prices are never saved | `prices` | 15 |

`ok` before the sync is the hardest: every witness must lose the write, and then the home its disk. It was found in 4 of 200 at
first. A strike made for it did worse (2), because any relay's write or `ok` could use up its cues. Tying them to one home gave 6.

## The bugs

In the order found. Most have a cut-down case in `tests/protocol/test_recovery.py`.

| promise | cause | fix |
| --- | --- | --- |
| `stall`, `refusal` | A base layer held on one hop of a group counted as held on all. So on paper everything fitted, nobody was cut, and its other hop waited for ever. | Held layers may keep only the load that the group really has. |
| `prices` | The total leapt fourfold, or to zero, for an instant as groups changed, and that instant was saved. | Save the median of five seconds. |
| `refusal` | A route moved onto a relay that had only just come back, and the start was refused as unreachable. | Give it a second to mend. |
| `preemption` | A start got its true rank once *any* hop held it, and evicted an admitted stream at the next hop. | Only once all its hops do. |
| `stall` | A home that woke from a pause recalled its sessions as after a crash, so one dead witness stalled all its streams. | Memory cannot be old: keep the sessions. |
| `stall` | A hop at a dead end sends no route, and an offer without a route was ignored, so the home never heard of the break. | Accept an offer that reports trouble. |
| `stall` | **Our own fix above**: when the dead end mended, its next offer still had no route, and read as a new break that nothing cleared. Any change of price hid it; it showed once in 5,000. | Go on accepting its offers. |
| `refusal` | The ask changed faster than a round trip, and only an offer for the latest ask confirmed anything. | An older offer confirms the least asked since. |
| `refusal` | After a stall, a stream's old and new flows on one link were both counted. | Count it once. |
| `preemption` | A stalled stream was evicted for good from a detour that lasted a second, or by its own old flow. | A path that has not carried it gets a second try. |
| `stall` | **Our own fix above** also delayed a start that was rightly evicted before it was saved. | Not for the path that admitted it. |
| `stale` | The last hop confirmed from spare budget, toward a destination that had just died. | Wait for a letter from it. |
| `stall` | A start that was saved before a crash was answered `stalled` before its path had been tried. | Answer when the path is known. |
| `durability` | A retry arrived just behind the refusal of the first attempt, and was admitted with no sender. | Remember a refusal for a second. |
| `optimum` | A layer that could never fit set a group's price: 17, at 40% load. | Skip such layers. |
| `refusal` | A relay that turned busy again believed, for 50 ms, a neighbour's board from before its idle spell. | Wait for a fresh one. |
| `preemption` | When a link came back, its receiver took up the flows that it remembered, one of which had been stopped meanwhile and evicted a live stream. | Give the neighbour two round trips to say what has ended. |
| `refusal` | The radio kept losing and finding a paused relay, and each find put off the end of its board. A start waited behind air that nobody used. | Only its own word keeps its board. |
| `refusal` | In a burst, a start waited 6 s behind others, one of which kept coming and going, and timed out while its holds were being made. | One that has room everywhere gets 8.8 s, not 7.5. This only makes it rarer. |
| `refusal` | A start was refused for one that was admitted but not yet saved. A crash then undid that one. | Only saved streams refuse a start; for others it waits. |
| `base` | A stream had just moved to a new path when its old one faded, and a guard there thinned it to nothing. | The home tells the old path when it begins to move. |
| `preemption` | A guard heard of a start's hold and of its admission in one letter, and took it for a stream that was owed air. So it did not wait for the late news of a stop, and evicted for an overload that existed only on paper (seed 735448). | A start's row is no reason to evict at once, however its changes are bunched. |
| `preemption` | 1.021 Mbps is 1020.999... kbps as a float, and was announced as 1020. A load of 0.94994 became 0.95042 (seed 728842). | Drop the float's noise before rounding down. |
| `refusal` | The second to mend ran from the start, so a break whose news came later had none. A relay that was down for 50 ms got a start refused (seeds 701355 and 713446). | It runs from the news, and allows for the round trip that clears the break. |
| `preemption` | A stream left a detour, and the air faded while a guard still had the old rows. It was counted on both paths, and preempted at a true load of 0.825 (seed 708544). | Number its leases. Against itself, each path counts alone. |
| `optimum` | A stalled stream still named the group that had limited it, where its layers took room on paper. | Only a stream that asks for air takes any. |
| `refusal` | A start's route changed twice in 0.2 s, and a guard counted the path that it had left together with the new one. | Against itself, each path counts alone here too. |
| `refusal` | In a burst of 95, starts timed out behind others that took room while they were blocked elsewhere, or whose turn came too late (seed 717803). | [Neither takes room, and turns pass from hop to hop.](starts-in-a-queue.md) |
| `optimum` | A start that could not be saved kept its air for good (seed 711702). | [Take it back after 5 s.](starts-in-a-queue.md#a-start-that-cannot-be-saved) |
| `stale` | Both copies of a doubt were lost on one hop, and the relay that had to send it again died (seed 2005531). So two crashes in a row could pass 3 s at 5% loss, which no test had tried. | A doubt gets four copies. |
| `optimum` | One or two runs of 10,000, on ladders far from concave. | [Deals.](deals.md) |

The code and the generator both changed between batches, so these are not one experiment. Failed runs, in order: 6 of 1,000
(and 57 that were the simulator's fault), 32 of 4,000, 7 of 5,000, 15 of 5,000, 13 of 7,000, 1 of 8,000, 2 of 5,000, 2 of 6,000,
1 of 5,000, 1 of 5,000, and then none of seeds 1 to 5,000 at 32b77aa. Those seeds had been run before. Fresh ones, 20,001 to 25,000,
then gave 2 failures: the last bug but two above, and a preemption that a crash undid.

## Where the test was wrong

- The simulator gave no listing after a restart of a home whose first start was still to come.
- That listing was demanded of a home whose witnesses could not save or be heard. It is now excused with `answer`.
- Some faults were never mended. A stream that is silenced for preemption just before its home stops for good can never be
  told, and the audit excuses that only if the stream later reaches a final state. Such faults now last as long as before, and are then mended.
- Both drivers logged each new version of a stall as a new stall. They now log it once.
- The audit dated an overdue answer from before its neighbourhood had been sound for 10 s. It dropped a listed conflict while one
  of its relays was down. And it did not allow for a route that changes while a preemption is being saved; it now allows 0.5 s.

A second person read the changes to the listing, to mended faults, to the logging of stalls and to the audit, and found them in
keeping with [the promises](../docs/promises.md). [results.md](results.md) has the latest batches.

Two more were found later, and each was replaced by a check that has tests on both sides of its line:

- The audit judged a start that was preempted before it ever ran by its route of 6 s before it was sent. [Three seeds](verdicts-that-come-late.md)
  were blamed on the audit, and one of them wrongly.
- Chaos excused `prices` by the time of the restart, and for trouble with any relay's disk. In seed 712293 a relay's disk was full from 19.0 s until after its
  crash at 24.7 s, and all five tries to save newer prices failed. It restarted at 38 s, 1 s after the excuse had lapsed. No relay could do better, and a full disk
  is not among the faults that the promise about prices covers. Now trouble with its own disk only lets it load the prices that it held before that began. Of four cases made by hand, the old check let two wrong ones pass.

A second reader found that both replacements, as first written, let through real breaches that the old checks had caught. They were narrowed, and those five cases are caught again.

## After the core was rewritten

Seeds from here on are of the chaos that also draws lopsided links, wobble, dips and slow processors. These were the last that it found.

| seed | promise | cause | outcome |
| --- | --- | --- | --- |
| 41273 | `stall` | A relay overheard a probe that told a dead neighbour "I do not hear you", and took it as meant for itself. | Mended. |
| 820475 | `refusal` | A relay woke from a pause, and published a faded capacity from before it. | Mended: it waits for the radio's next reading. |
| 825759 | `squeezed` | A start kept its hold through a slow save, while a fade left the air to stalled streams' seats. | Mended: it gives up the hold, and applies again. |
| 821167 | `refusal` | The seat of a start that was held as its path broke, and never admitted. | [Open](seats.md#what-no-quick-start-can-know). |
| 823663 | `squeezed` | A start was saved, and its home crashed before the `ok` and took 12 s to recover. The stream then came back at its rank. | Open: to refuse it might take back an `ok` that did get out. |
| 904032 | `base` | A relay on a stream's old path, beyond a break, thinned it to nothing for 12 ms. None of its packets passed there any more. | Open. |
| 904604 | `preemption` | A base layer fitted at 0.9499, and did not once the capacity had been rounded down to whole kbps. | Open. |
| 909389 | `squeezed` | A start was admitted with room, and stalled in the same instant by a change of route. The audit judges it on the new route, which is down. | Open: probably the audit's mistake. |

All five have since been mended: see [late-rather-than-wrong.md](late-rather-than-wrong.md) for the first two. 909389 was the audit's mistake. These runs, and those that
have failed since, are kept in `tests/lab/chaos/trials/`. A saved run keeps its faults at fixed times, so a change of timing can let it pass by luck. Each fix therefore has a direct test too.

## Four wrong answers in 194,300 runs

A failure that comes once in 50,000 runs cannot tell two designs apart. So we traced each one, and then wrote a small generator that is aimed at its cause
([the script](experiments/aimed_chaos.py)). Two of the four turned out to have a worse sibling that chaos had never drawn.

### A stream was preempted though nothing had changed

In 912902789, two streams stopped and two starts took their places. A guard heard of the starts first, and so saw an overload that existed only on paper. That is expected, and it is why a
newcomer counts against others only after a probation, unless the air has worsened. But this guard believed that it had. It had turned busy 2.4 s earlier, and it took any running stream that it had not
seen before for a sign of a new conflict.

That rule was there for partitions. A radio goes on hearing a neighbour across one, so no `Hearing` changes when it heals, and the unseen streams were the only sign. We measured with two generators. In `rush`,
streams replace each other in constant air while idle relays turn busy. In `heal`, both sides of a partition admit streams just before it heals.

| what shows that a partition has healed | `rush`: wrong preemptions in 400 runs | `heal`: late overloads in 300 runs |
| --- | --- | --- |
| an unseen stream that is running, as before | 59 | 16 |
| nothing | not run | 80 |
| **the relay that regains a neighbour counts that in its `Hearing`** | 0 | 0 |

So the old rule was wrong in both directions. A start that was still being saved at the heal was not yet running, and its overload lasted until its probation was over, for about 3 s. We also thought of ignoring unseen streams only while a guard's links are new. We did not
build that, because one lost datagram makes any start look like an unseen running stream, and it would not have mended `heal`. Beside a relay of an older version, which does not count, an overload that a newcomer brings across a healed partition can wait for the probation.

The count costs 3% more control traffic, on one `shifting` and one `storm` of 100 relays and 80 s. An idle relay has no reservations and need not count, which would bring that to 1.4%
([the patch](experiments/returns-only-when-busy.patch)). We have not applied it yet: it shifts the timing of the saved runs 606600613 and 607600315, which then fail. In the latter a start is answered 0.3 s late.

### A stream was stalled on a whole route

In 910702488 a link faded to 0.98 kbps. Relays took anything under 1 kbps for a link that is down, because the wire has no smaller capacity, and so said `stalled` where `preempted` was right. Now only 0 is down, and a smaller capacity is announced as 1 kbps.
Only a base layer of under 1 kbps could notice the difference.

910605969 was a fault of the ledger, and the stall was its mildest form. A home lost its disk just after its first fence had reached a replica. The fence did not carry the ledger's id, so the home went on from its empty disk under the id 0.
It then crashed again, and came back with the old disk, which had the first id. It took every copy for that of another ledger. Here a sender had seen a later version, so the home waited. With no sender present, it **lost an acknowledged start**, as the direct test shows.
The fence now carries the id, and a replica keeps it.

### A stall was reported late

In 910502976 a home was cut off, and was then paused twice. A relay does not count its own pauses toward a neighbour's timeout, and there was no limit to that, so each pause put off the stall by its full length. The pauses in one silence are now excused
for at most 1.05 s in all, so a single pause is treated as before. `stutter` loses a next hop, and pauses the relay before it one to five times.

| | late stalls in 1,000 runs | the latest |
| --- | --- | --- |
| every pause is excused | 52 | 3.97 s |
| **at most 1.05 s in each silence** | 4 | 3.51 s |

Each of the four has three or more pauses, which is [a known limit](faults-in-a-row.md). A datagram that waited through a pause counts as a sign of life when it is read, and renews the allowance. We left that, since a relay that runs only in short bursts reads all its
heartbeats in that way, and would otherwise give up on live neighbours.

### A preemption that lasted no time

In 606700014 a paused home told a sender `preempted` and `active` in one instant. The relay had thinned the stream to 0 for a real preemption, and the sender was told of it, so this was the audit's mistake: it looked for the state in a step function, where it left no trace.
It now also looks at what the sender was told. The test has cases on both sides of the 3 s.

## Two homes that did not catch up

Of 194,300 runs at `766372e`, two reported a restarted home that did not list its streams. Both homes did list them in the end, and we wrongly suspected the ledger in both.

- **911302536 was a bug in the transport, and cost 13.5 s.** The home came back just as a replica was forgetting it. A forgotten neighbour is believed only once it answers a later poll, and the handshake's poll had left 0.08 s too early.
  The replica's next challenge fell under the rate limit and was dropped. Neither relay had anything more to say, so the home waited for the replica's next idle probe. Sending that one challenge later would have mended this run, but
  not one in which it is lost. So a datagram that is not yet believed now makes the failure detector poll its sender for a whole timeout. It takes an idle replica, a window of one round trip, and a round trip much shorter than usual:
  one of the 24 cases of the test in `test_waking.py` fails without the fix.
- **913102781 was the check's mistake.** The home waited while everything that it sent to one of its two replicas was lost, which chaos excuses, and it answered 0.8 s after that loss ended. But the audit dated the wait from an earlier
  restart, outside the excuse. It now dates it from when the home became able to answer.

## What was still open in the first core

- **Three crashes within 3 s, or a crash and a pause, can break `stale`** on a long path. Two crashes could, until
  [doubts](doubts-ahead-of-a-break.md): 5 of the first 10,000 runs broke it, and shorter timeouts had only made it rare. Chaos still judges it.
- **A preemption that no witness can save in time, and that a lost disk then undoes, breaks `stall`.** The audit excuses such a stall only by
  a final state. [The cases that were seen](evicting-nobody-for-a-start.md#an-eviction-that-was-undone) are mended.
- **A preemption on a detour can still be told after the detour has gone,** if its home restarts before it is saved, or if the detour lasted over 8.5 s.
  Seed 2006677 is the first of these, and still fails. Of 6,000 runs that were aimed at this, 101 do. [The other cases that were seen](verdicts-that-come-late.md) are mended.
- **A queue of starts that a fault sets back can still break `refusal`.** [starts-in-a-queue.md](starts-in-a-queue.md) has how often, and what was mended.
- **Chaos missed some overloads** that tests with an adversarial schedule of messages found: holds that race while hearing flickers, and
  cuts over 8 hops at 5% loss. In all these batches it found no `overload` and no `version` breach. Racing streams were added because
  of that. A clean batch bounds how common a bug is among these runs, and no more.

## A neighbour that dies owing nothing

Seed 1610020746 left a restarted home without answers for good. One of its three replicas verified the home's new epoch, and crashed before it had sent its report. Both relays were idle, so no heartbeat was due, and the replica counted as alive.
A recovery waits for every live replica, even past abandonment. The same could happen to a commit, if a replica acknowledged a change and died before it reported the sync.

A ledger that has waited for 3 s now polls each awaited neighbour from which nothing is due. That covers every such wait with one rule. We did not make the reports themselves due, because a slow disk may rightly take seconds.

## A route that changes to a relay that is only just back

Seed 1610027681 refused a start on a whole route. The start was pending on a detour when a paused relay woke, and the route moved back to that relay at once. The start was refused as unreachable 1 s later, before that hop worked again; 5% of datagrams were being lost.
A start whose route has changed now waits 2 s longer for a break to clear. A longer wait for every start would also delay each true refusal, such as that of a mistyped destination.

Seed 1630001409, under the silent policy, reported a stall 0.25 s late. Its home was paused twice just after a crash on the path. That is [a known cost of pauses in a row](faults-in-a-row.md), and it is not mended.
