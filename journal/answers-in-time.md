# Answers in time

**The problem.** Late answers to starts were the commonest failure of chaos: 8 of 194,300 runs. Three saved runs were excused for the same thing. Each earlier cure had
[moved one timer](late-rather-than-wrong.md#late-answers-after-refusals-had-to-stand), and left no slack.

We expected to find that turns were too slow. We traced all eleven runs, with each guard's view of the group, and found that the waits were mostly for nothing.

| cause | runs |
| --- | --- |
| The start waited for the seat of another start that had lost its path. That start's home had since refused it, or was trying again on another route, but the news could not reach the seat. | 912305653, 912504205, 913402145, 72102979 |
| A start lost its path, came back at the head of the queue, and lost its path again. Those behind it waited for its seat twice. | 301900776, 607200210 |
| The home had been down. It then began the wait for an orphan's seat from nothing, although the start had been sent so long ago that it could have been refused at once. | 910503411, 911305654, 912600481 |
| A fade took the start's room while it was being saved, after a long queue. | 911405481 |
| One round of a budget took 6 s, since two dead relays kept coming into earshot. This is a matter of reads, and not of admission. | 910504773 |

## What changed

**A seat that is not owed is given up.** A seat is owed only to a stream that was admitted and has kept its route. Leases are now numbered in order, across restarts too, and
say whether they were opened for a start. A guard that holds a seat beyond a break, and sees a later lease of that stream which is a start's or is on another route, gives the seat up
(`guarding/superseded.py`). A start that is refused at a break also sends the empty flow that a stop already sent. Neither needs a new message.

**Starts queue by when they set out on their path,** and not by when they were first sent. A start that has lost its path goes to the back.

**The wait is counted from when the start was sent.** The contract allows a refusal if the group was too full "at the worst" since 6 s before the request, and that adds up every stream
that was there at any time. So a reason to refuse, once there is one, never lapses, and an old start has more reasons than a new one. Only the sender knows how old its start is, and
wall clocks may not be used for this, so it says so in `waited_s`. A start that is still queued after 2.5 s is judged against every seat that a guard has seen vacated since it was sent.
A start that has been short of room must have its reservation 6.8 s after it was sent, or 5.5 s after its home took it up if that is later.

## The measurements

The failures are too rare to compare designs on, so [a script](experiments/late_answers.py) replays sixteen runs that were once late, with other seeds and with their starts moved by up to 0.3 s.
It reports how much time the slowest start of each run had left. These are the same 160 runs for each design.

| design | runs with a late answer | under 1 s to spare | under 2 s | under 3 s | starts admitted, of 5,080 |
| --- | --- | --- | --- | --- | --- |
| before | 48 | 55 | 77 | 88 | 2,449 |
| seats given up only for a later start; the new queue; vacated seats count at once, but only since the start reached the guard | 5 | 8 | 16 | 37 | 2,186 |
| **as above: seats given up for another route too; vacated seats count after 2.5 s, since the start was sent, in any group** | **0** | **2** | **3** | **14** | 2,171 |

The first row is of `a5013a5`, and the last also has the other changes that were made up to `0213d50`. We tuned on those runs, so we ran 160 new reseedings at `8e667c9`: none was late, and every start had over a second to spare.
On 400 other runs, with a backlog of short streams under chaos's faults, none was late before or after. Runs with under 3 s to spare fell from 5 to 0.
60 rough bursts of streams that never stop were unchanged. No run of any of these gave a wrong answer. 800 fresh chaos runs at `65364ff` kept every promise, with at least 3 s to spare for every start; that is far too few to give a rate.
On `faults` and `blackout` with 100 relays, `served`, the waits for starts and control traffic changed by about 1% or less.

**The price is more refusals in a backlog.** Of the starts above, 11% fewer were admitted, and 5% fewer in the 400 runs. They would have been admitted after several turns, when the streams ahead of them
stopped, which in chaos is often at once. The contract allows every one of these refusals. The bursts admitted 1,383 starts against 1,384.

## Wrong turns

- We first refused as soon as the seats vacated during a start's wait left it no room, and only at the guard that blocked it. But the guard that remembers is often not the one that blocks, since that one has just restarted.
- Vacated seats were kept with their link, and forgotten when its last stream stopped. That is exactly when they matter.
- With a deadline of 5.5 s for every start, one was refused for a stale flow that lasted 30 ms as a link came back. That refusal happened to be allowed, but the next might not be. A fresh start keeps its 6.8 s,
  a refusal must still stand for 0.6 s until the deadline, and a seat that lasted less than that is not remembered.
- Any later lease that was applying voided a seat. But a recovered stream applies like a start until its sender follows it, and its seats are still owed. Hence the mark in the lease's terms. Such a stream is never refused either, so vacated seats must not count against it.

## Designs that we did not build

| design | why not |
| --- | --- |
| Tell every hop of an admission before the sender, so that no seat is ever uncertain. | It removes the whole class, but adds a round trip of up to 2.9 s to every start. Doing it only in crowded groups adds that to the starts that can least afford it. |
| Answer `ok` and `stalled` to a start that only uncertain seats block. | The checks would pass it, but the stream could then evict the one whose seat it was. |
| Have the seat's holder ask the home. | It needs a message that travels a path backwards, and does not help while the home is down. |
| Shorten an uncertain seat. | It is owed for 10 s from a stall that may have come 2.5 s after the break, so there is nothing to take off. |

## What is left

- **One lost start, if the break lasts.** No protocol can answer the start behind it both rightly and in 10 s. The relay before the seat dies, and in one history the last message that the home needs has just got through it, and in the other it has not.
  The relays beyond the break get the same inputs in both, and can ask nobody. In the first the stream ran, so its seat is owed for 10 s from its stall, and `ok` for the second start is wrong. In the second it was never admitted, and `refused` is wrong.
  Another round trip before the sender's `ok` only changes which message is the last.
- **Two lost starts in a row.** If one start is lost as it is admitted and its home stays down, and then the next in the queue is too, those behind wait for both seats. Nobody who is up can know the right answer. We have not seen this since the change.
- **A fade while a start is being saved** still costs that start another turn. 911405481 passes without any rule for this.
- **A long queue with no reason to refuse.** Starts that block each other along 8 hops take about 2.7 s a turn, and a start behind three such turns has under a second to spare. Both of the closest runs above are of that kind: reseedings of 204802810.
