# The check from outside excused some breaches

**Found by** the survey of `60a44b9`.

**How it showed.** At `60a44b9`, `make outside` passed in all but one of its runs, and yet about half of [the promises](../promise-list.md) were broken.

**The cause.** It never dealt the faults behind most of those bugs. And where a run had once failed for a reason that the documents then admitted, the check had been taught that reason.

| it excused | now |
| --- | --- |
| `fade-on-the-eighth-hop` gave a sender 2.46 s to slow down behind a paused relay. | It has the promised 2 s. |
| `follower-of-a-lost-commit` was not judged for durability, finality, answers or service. | It is judged for all. A stream may be stopped as `lost` only if its home and all its neighbours have lost their disks together, or a client lied about its version. |
| Both floods were not judged for late answers. They and `busy-home-pauses` were not judged for squeezed starts. | They are. A run can no longer opt out of a check: `Run.unjudged` is gone. |
| `start-asked-again-much-later` was not judged for late answers. | It is. Only the time in which a client has stopped asking is left out. |
| `half-a-second-a-hop` was not judged for who gets the air. | It is. Beyond 180 ms a hop or 5% of loss, only stalls, answers and the optimum are not timed, because no time is promised there. |
| A start had 20 s behind another that had lost its path. | It has 10 s. |
| A restarted home could list a stream and later withdraw it, if its sender said `unanswered` (`_disowned`). | That is a wrong listing. |
| A stalled stream's seat counted only on links whose relays had kept working. | It counts on every link that is not down, so a guard's crash excuses no start. |
| Without root no disk was made to fail, and the run passed. | The run is reported as not played, and the check fails. |

**Late is not a pass.** A run is `kept`, `LATE`, `HUNG` or `WRONG`. The check exits with 1 if an answer was wrong or a run could not be played to its end, and with 3 if something was only late.

**What it cost.** Several runs that used to pass now fail on bugs that are still open, so `make outside` does not exit with 0. [The runs](../independent-check.md#the-tenth-round) say which.

**The tests.** `tests/outside/test_doctored_records.py` writes each kind of breach into an honest record. Two of its tests asserted an excuse, the 20 s and the withdrawn listing. Both records are now lies that must be caught.

A second reader wrote five more lies, which the new check had let through, and [tightened it](../independent-check.md#a-second-reading).

## A second pass

| it excused | now |
| --- | --- |
| Each instant had the best capacity of the last 2 s. | `long_overloads` also times each unbroken spell, in every run. |
| A path carried nothing beyond a break for 2 s after that was mended. | It counts again at once. |
| Any overload within 6 s of a fade, or of any heal, was only late. | A raise into it is wrong, and a heal must be among the group's own relays. |
| Any fault anywhere explained a preemption. | Only a change in the stream's own groups or route does, or a better stream's return. |
| Pending starts counted among a preempted stream's betters. | They do not. [That hid a bug.](a-pending-start-evicts-in-a-fade.md) |
| A restarted home could keep streams stalled while a neighbour was down or a disk failed. | That is late. |
| An `ok` whose stream stayed `stalled` for want of room was late. | It is wrong (`seated`). |
| A stream could stay `preempted` on a broken route. | That is late after 3 s. |
| After a change of route, a grant could name any links that exist. | It must name a route of the last 10 s. |
| A link that wobbles gave the optimum 2% less than its lowest capacity. | It gives its lowest. [That hid a bug.](a-margin-below-a-wobble.md) |
| A false `ok` counted only from 0.5 s into a fault, and not while all neighbours were dead or paused. | It counts from 0.2 s, and then too. |
| On harsh air, a home could take any time to reply. | It has 10 s. |
| A stopped stream had to be remembered for 540 s. Only drawn runs noticed a relay that ended by itself. | It is 600 s, and every run does. |

**What is still lenient.**

- A start whose first try had no answer may have been admitted at any moment since, and is squeezed in only if it fitted at none.
- A request may wait for as long as something within two hops of its home is out of order, as D13 allows.
- An overload with no raise, in the 6 s after a fade, is called late and not wrong. So is a low utility.
- A link that wobbles, or a change of a better stream's route, explains any preemption near it. The load is still judged.
- While over six outages overlap on a mesh that reroutes, refusals and ranks are not judged.
- A stream for which a client has shown a false version may be stopped as `lost`, and its stalls are not timed. One that nobody follows is timed only in `stream-that-nobody-follows`.
- A link that loses every datagram one way counts as broken, so a refusal there is not judged.
- No run jumps a clock, suspends a machine, or retries a stopped start after most of the ten minutes.
