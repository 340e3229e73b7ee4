# The check from outside excused some breaches

**How it showed.** At `60a44b9`, `make outside` passed in all but one of its runs, and yet about half of [the promises](../docs/promise-list.md) were broken.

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

**What it cost.** Several runs that used to pass now fail on bugs that are still open, so `make outside` does not exit with 0. [The runs](independent-check.md#the-tenth-round) say which.

**What is still lenient.**

- `overload` gives each instant the best capacity of the last 2 s, so only `capacity-that-slides` and `one-fall-after-another` time an unbroken spell.
- In drawn runs, any fault in the last 13 s explains why a stream was preempted. Its rank and the load are still judged, and `squeezed` judges the start that would have evicted it.
- A start whose first try had no answer may have been admitted at any moment since, and is squeezed in only if it fitted at none.
- A request may wait for as long as something within two hops of its home is out of order. Directed cases time the waits for dead and hung replicas.
- An overload that ends within 6 s of a fade, or of two relays beginning to hear each other, is called late and not wrong. A low utility is called late too.
- A stream for which a client has shown a false version may be stopped as `lost`, and its stalls are not timed. That client could as well have stopped it.
- An `ok` whose stream then stays `stalled` for want of room shows as late, in `start-asked-again-unchanged`. It is a wrong answer, and the list of promises says so.

**The tests.** `tests/outside/test_doctored_records.py` writes each kind of breach into an honest record. Two of its tests asserted an excuse, the 20 s and the withdrawn listing. Both records are now lies that must be caught.

A second reader wrote five more lies, which the new check had let through, and [tightened it](independent-check.md#a-second-reading).
