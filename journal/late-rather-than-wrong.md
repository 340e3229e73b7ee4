# Late rather than wrong

**The problem.** A check from outside found five ways in which a home still gave a wrong answer, or none at all. Most were shortcuts that we had taken to
save time, and had then listed as known limits. We now follow one rule: a fault may cost time, within a stated bound, but not a right answer.

## Senders cannot vouch for an empty disk

A home with an empty disk and a dead neighbour used to go on after 7 s, if the sender of every live session had seen nothing newer than the copy that it had found.
But a stop need not come from the sender that follows the stream. Kill one of two witnesses, disconnect the sender, and stop the stream. Then kill the other witness, and bring
back the first with the home on an empty disk. The stale witness and the sender agree that the stream is running, and it ran again. In 18 cases aimed at this, that proof
undid an acknowledged change in 4, and without it none was undone. We deleted it. Such a home now waits for its neighbour, or for 300 s.

## A ledger needs an identity

After `--trust-disk` on an empty disk, a home began again at incarnation 1. If it restarted just as a forgotten witness returned, that witness had the higher version,
and every start since was lost.

| option | why, or why not |
| --- | --- |
| Always skip 1,000 incarnations. | The forgotten witness may have been through a skip too. The test does that twice. |
| Take the incarnation from the wall clock. | A rooftop has no clock that survives a power cut. |
| Believe only the witnesses that the home's own manifest names. | An old disk names the wrong ones, and would then ignore the right ones. |
| **Give each ledger a random id when it is begun from an empty disk.** | Chosen. It is one field, and a replica with another id counts as an empty disk. |

Only the last was built. A home that loses its disk a second time, before it has overwritten the forgotten witness, still finds two ledgers and cannot tell them apart.

## No follower may hold up its home for ever

A sender that had seen a commit which the disks had lost blocked every proof for as long as it followed. So did one that showed no version, such as `curl -N`. The idea was that a
followed stream is never dropped, but the price was that no other household of that home was ever served again. Both now go on at abandonment, in different ways:

- A sender that has seen more proves that a change is missing, and it may be that stream's own cap. The stream is stopped with the cause `lost`.
- A sender that shows no version proves nothing. Stopping its stream would be wrong after any power cut that leaves two witnesses dead, with no disk lost at all. Keeping it is wrong only if
  a disk was lost too. So it is kept.

Chaos then found that a home with no live neighbour at all gave up after 300 s, and answered `unknown` for streams that its only witness still had. It could serve nobody anyway, so it now waits for a first report.

## A start that is undecided

A start that was still queued behind other starts after 7.5 s was refused as `busy`, and the origin turned its viewer away. [We had guessed](seats.md#a-queue-that-a-fault-has-set-back) that waiting
would make about 30 answers late for each wrong refusal that it saved. That guess was wrong: it makes about one.

These are 100 bursts of 80 starts with a partition in the middle (`scramble` in `tests/protocol/test_bursts.py`, seeds 1000 to 1099).

| design | refused as `busy` | of those, starts that fitted | answers later than 10 s | slowest 1% | slowest |
| --- | --- | --- | --- | --- | --- |
| refuse after 7.5 s | 144 | 6 | 0 | 7.5 s | 8.9 s |
| give up after 7.5 s, and let the sender ask again ([patch](experiments/give-up-and-ask-again.patch)) | 0 | 0 | 46 | 8.7 s | 13.6 s |
| **stay in the queue while the sender asks again** | 0 | 0 | 7 | 8.0 s | 10.9 s |

Without the partition, 100 bursts had no answer later than 8.4 s. The chosen design also deletes the rules by which a start timed its own path and stopped asking when it was too late for a turn.

One kind of wait still ends in a refusal. The seat of an admitted stream beyond a break is a good reason to refuse, and an answer is owed in 10 s. The seat of a start that may never have been admitted is
no reason. Guards did not tell the two apart, so there is now one more standing. A start waits 6.8 s for the first kind, in case its stream was stopped just as the path broke, plus the time that the
news takes to come from that guard. With a flat 7.5 s, 8 of 704 runs aimed at this were answered up to 0.5 s late, all on 8 hops. Now none of 800 is late or wrong.

Chaos then found the price of never giving up, in 2 of some 10,000 runs. After an outage, a backlog of streams that each stop as soon as they are admitted takes turns at the same air. The last waited over 20 s,
because the group was never full of admitted streams at any one instant. Guards now also count the seats that were vacated in the last 6.8 s. A start that has waited that long, and has no room beside all the streams
that were admitted meanwhile, is refused as `full`. Of 60 such backlogs, 31 had a late answer, of up to 24 s, and now none has. Of 1,000 more varied ones, with streams that last up to 12 s, one had an answer after 10.1 s.

## A start that was saved just before a crash

The home cannot tell whether its `ok` got out, so it took the start for admitted. If the air had gone meanwhile, the stream came back at its rank and evicted others. That broke `squeezed` in three chaos runs.

| option | result |
| --- | --- |
| Answer `ok` and `stalled` at once. | It still evicts, and 8 of 7,500 runs then broke `stall`. |
| Let the audit accept room at any time before the crash. | We did this first, and took it back. It is defensible, but the viewer who is evicted gains nothing from it. |
| Refuse any such start that is asked for again. | A request may be repeated blindly, so this could take back an `ok`. |
| Save a second record after the `ok`. | It doubles the writes, and only moves the doubt to a crash between the `ok` and that write. On paper only. |
| **The sender says that it has had no answer.** | Chosen. Only the sender knows. The library sets `unanswered`, and the home then judges the start afresh. |

That worked only if the retry came before the home had caught up. A check from outside then showed a retry after 2 s that found its stream running, and another evicted.
The mistake was the default: a home that had heard nothing assumed that its `ok` had arrived.

| option | result |
| --- | --- |
| Wait 0.75 s after a restart for such senders. | We did this, and took it back. Any wait is too short for some sender, and one that has died never asks. |
| Save "answered" lazily after the `ok`, and doubt only the sessions without it. | On paper only. An `ok` that was sent may not have arrived: in one trial of the outside case the sender hangs up, and the home dies a second after answering. So the mark would have to wait for a follower, and would cost a third write for each stream. It would help only streams that nobody follows. |
| Keep every recovered stream stalled until it is followed. | On paper only. It is the simplest, but a stream that was started from the command line would never resume. |
| **Until it is followed, a recovered stream takes only free air.** | Chosen. It needs no timer, no write and no new field. In the simulator, retries 0.6, 1, 2, 10 and 60 s after the restart are refused, and nobody is evicted by those or by a start that is never repeated. |

A follower asks again while its home is still catching up, so an ordinary restart is unchanged. The gate stops the streams of its last run, and does not follow them.

A stream that waits for room is listed as `stalled`, with the cause `full`. We tried `preempted`, and the outside check rightly objected: the stream may outrank all that run, and a refusal does not tell its home whether it does.

There are two costs. An acknowledged stream that nobody follows waits for room after its home's restart, where it used to preempt lower ranks.
And a sender that repeats a start without `unanswered` looks exactly like one that has had its `ok`, so it is answered `ok`, and has its rank once it follows. The library and the command line always set the field.

At first such a stream had no seat either. That looked harmless, because a simulated sender follows its stream in the instant of the restart. But the library takes up to 0.375 s,
and on fast hops a home is ready sooner. The stream's application then swept away the seats of its own orphans. If it did not fit as a start, a waiting start was
squeezed in, to a load of 1.3, and a start of a higher priority evicted it for good. A relay with a full table of flows also turned it away, as it would any start.

| option | result |
| --- | --- |
| Let relays keep the orphans of a stream that is only applying. | On paper only. It needs a new field, which an older relay would drop, and a power cut leaves no orphans. |
| Keep only the seats for 10.5 s, and apply afterwards. | On paper only. A stream that nobody follows would take over 10 s to resume, even in empty air. |
| **One lease keeps the seats for 10.5 s, and a second applies, as in a move.** | Chosen. Of 12 runs with a sender that is 0.375 to 5.5 s late, 10 had squeezed a start in, and now none does. The seats are uncertain ones, so no start is refused for their sake. In a group with no room for both leases, a stream that nobody follows waits for its own seats to lapse. |

## A copy within reach of a home that waits

A home with an empty disk may wait 300 s for a proof. It fetched the newest copy meanwhile, and saved none of it, so one more lost disk could take the only copy. A chaos run that broke its own limits showed this.

| option | result |
| --- | --- |
| Store the copy as the home's own ledger at once. | Unsafe. After another restart its disk would not look empty, so it could use the proof by quorum, which replicas that have been replaced can satisfy. On paper only; `make mutants` plants the same bug. |
| Keep the copy in memory. | On paper only. It does not survive a power cut, which is when disks are lost. |
| **Save it as a spare, which counts like the report of a neighbour with no vote.** | Chosen. No proof changes. The transaction that stores the recovered ledger deletes the spare, and a recovery that does not wait never writes one. |

In the simulator, a home now keeps its cap and its stop when its own disk and then those of both replicas are lost, even if it crashes again in between. The model in `verify/ledger.py` has the spare too.
It does not crash a home during a recovery, so only the simulator covers that.

## A full disk at one of two witnesses

A test once required a home to serve within 10 s of a restart although one of its two witnesses had a full disk. It was later given 15 s, and no audit. We found no acceptable design that meets the 10 s.

Say that the home acknowledges a change without that witness, sooner than 10 s after it has decided to. It then crashes, and its disk comes back 10 s old, from before the decision. The full disk has been cleared, and the
other witness is down. What the home now sees is exactly what a plain power cut leaves, with one neighbour still dark. So it must either wait for both witnesses after every power cut, or wait out an old disk before it
goes on without one. [The first stranded homes for 300 s](dead-witnesses.md#two-witnesses-one-or-both), and the second costs 13 s. The first limit is back as a strict expected failure, and the test with 15 s is audited.

## What chaos found afterward

Each is now a saved trial in `tests/lab/chaos/trials/`.

| seed | promise | cause | outcome |
| --- | --- | --- | --- |
| 71900579, 72102979 | `answer` | The backlog of short streams, above. | Vacated seats count. |
| 72003766 | `refusal` | A start came 2 ms after its route had changed, and was refused on the old one, since routes are read every 0.1 s. | No start is refused in its first 0.2 s. |
| 81900792 | `stale` | A home was paused three times in a row, and each pause excused its doubt about a broken path. | A doubt is excused for 1.05 s at most. Of 600 runs aimed at this, 34 are still late, against 63. |
| 61903085 | `base` | A relay preempted a stream and crashed in that instant. The stream moved to another route, and never stalled. | The audit was wrong to expect news from a dead relay. |
| 82003714 | `refusal` | A link came up while one of its ends was crashed, and a guard counted its conflicts. | The audit was wrong not to: a radio cannot tell. |
| 204802810 | `answer` | With no fault, the last of 35 starts was admitted after 11.2 s. The streams that took its air stopped within 0.5 s of their admission, which is probably too soon for its guard to hear that they had seats. | **Open.** Sending the news of every admission at once might mend it, for more control traffic. We have not tried that. |
| 304600116 | `answer` | A start waited 7 s in the backlog after its home's restart, and was admitted 10.3 s after the home was back. | **Open.** The wait for a turn does not allow for the time that catching up took. |
| 301900776 | `answer` | A start was queued for 18 s and answered after 21.5 s, in a run with two crashes of one relay 10 s apart. The second came just as a start ahead of it was admitted, and that home stayed down. | **Open.** See [below](#late-answers-after-refusals-had-to-stand). |
| 301800599 | `refusal` | A relay was paused for 12 s during a deep fade. For a moment after it woke, its neighbour saw the faded capacity again, and refused a start. It had sent the datagrams that it had in hand, and they counted until its new epoch was verified. | A refusal must now stand for 0.6 s before it is given, which also covers 72003766. That did not remove the cause; see 717100627 below. |
| 77001033 | `optimum` | Two links stopped wobbling, so 20 s later their firm capacities rose, and a new deal gained a little. Utility dipped to 93% while it took effect. | Once a deal has stood for 20 s, a new one must gain about 3% for the streams that it changes. One that gains more can still dip. |
| 61800085 and three more | `recovery` | A start took over 12 s behind one that had lost its path. | Chaos had not been told of the bound of 20 s. It now runs on, and checks that. |

At `869980b`, 30,100 fresh runs in a row kept every promise. Four of these seeds came in the next two batches, of about 58,000 runs on later commits.

## Late answers after refusals had to stand

The late runs that are open here and above have [since been mended](answers-in-time.md).

With the rule that a refusal must stand for 0.6 s, about one chaos run in 3,000 had a late answer. We first blamed that rule for all of them, but the traces showed two causes.

**A refusal that did not stand** (606800014, 607600315, 607601413 and 606600613). In a backlog of short streams, a guard refused a start for 0.04 to 0.5 s, and withdrew that when a stream stopped.
The start went back into the queue, and got room so late that its turn of 2 to 3 s ended after the 10 s. Now a start that has been refused once has until 6.8 s after it applied to get its reservation, and is then refused
for that cause. A start that met only a stale view is usually admitted long before. Refusing at the first word, as before, would bring back 301800599.

**Seats of streams that had been stopped** (606700168, 606801285, 606902559 and probably 607701365). A home crashed as it admitted a start, came back within seconds, and stopped that stream. But a stopped stream never took
its path again, so the relays beyond kept its seat for the whole 12 s, and the starts behind it could be neither admitted nor refused. Now the stop of a stream that is not running sends a flow that asks for no air
down its path, and the orphans go when it passes. This needs no new message.

On the same 15,400 fresh seeds, one run had a late answer before these changes and none after. That is too few to give a rate, so the better evidence is that nine of the eleven late runs that led us here now pass.
72102979 is late again, by 0.5 s, since [the last cure for reservations](conflicts-that-change-hands.md) shifted its timing: after a restart, its start waits through three turns of short streams. The code before that cure was as late on 2 of 64 reseedings
of the same run. We kept the cure, since it removes a wrong answer, and list that run as not mended.

Two other runs failed both before and after (717100627 and 717200792), for the reason given under 301800599, and one of them was a false preemption. Dropping old datagrams at the sender would leave a window
before each send, so we built two cures at the receiver. One holds back a long-silent neighbour's datagrams for a round trip, and drops them if a new epoch is heard ([the patch](experiments/quarantine.patch)). The other
believes such a neighbour only once it has answered a new poll. Both pass those runs and `tests/protocol/transport/test_waking.py`. We kept the second, which is a third as long and does not depend on any datagram arriving in time.

Three things are not mended.

- In 607200210 and 301900776, a start had already waited 7 to 11 s for its turn when the one ahead of it was admitted, and that home crashed and stayed down. Nobody who is up can know whether the seat is owed, so either
  answer could be wrong for 12 s more. Any start that goes first can be lost in this way, so no order of the queue keeps the 20 s in every case. We stay late.
- In 606600613, another start is now 0.2 s late, as in 304600116. It got room just before its wait ended, at a home that had spent over a second catching up. It was never refused by a guard, and it did fit.
- In 606700014, a home preempted a stream, thinned it to 0, and was paused before it had told the sender. It woke 0.8 s later, when there was room again, so the sender was `preempted` and `active` in one instant. The relay did right,
  but the audit did not see a state that lasts no time, and reported `base`. [It does now](what-chaos-found.md#four-wrong-answers-in-194300-runs). Only the seed shows this, because a saved trial cannot place a pause between two outputs of one step.

## Planted bugs

About half of some thirty one-line bugs outside the kernel had survived the tests, among them `PRAGMA synchronous = OFF`. A killed process leaves its writes in the page cache, so no test with real processes can see a missing sync.
`tests/daemon/test_power_cut.py` hooks SQLite's own file layer, keeps each file as of its last sync, and opens those copies at every `ok`. For the rules of the shells, we wrote one small direct test each, and did not hunt
for chaos seeds that kill them, since a seed stops doing so at the next change of timing. All thirty are in `make mutants`. One changes nothing, and the others die.
