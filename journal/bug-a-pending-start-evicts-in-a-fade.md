# A start that is then refused evicts a stream in a fade

**Found by** the check from outside. A tester of the fixes for admission showed it without a fade, for a stream that was coming back.

**How it showed.** The outside check used to count pending starts among the streams that outrank a preempted one. Without that excuse, six drawn runs had nine preemptions of streams that fitted, at base loads of 62 to 94%. One lasted 6.5 s.

**Cause.** A guard ranked a start with the admitted streams as soon as any hop had reserved for it. It cannot tell whether the home has said `ok` meanwhile.

**Fix, in part.**

- A start counts against admitted streams only once its guard has promised it upstream. Until then it cannot have been admitted.
- Even then a guard waits to hear the start's fate, for as long as the 2 s and a queue of 0.25 s allow (`patience` in `kernel/preemption.py`). With no overload it waits for as long as that takes.
- A home gives up a start's reservations as soon as a guard has no room for it, and rivals hear of an admission at once.

In 400 simulated runs with a fade aimed at a pending start, on up to seven hops, 14 still evicted in vain. Before, 56 of 300 did.

**What failed.** At first an unpromised start did not count against other starts either. One that had been promised was then admitted beside it, and the second was squeezed in.
Ranking every pending start last was [tried earlier](evicting-nobody-for-a-start.md), and preempts a start whose `ok` is on its way.

**Cost.** If the start was admitted, the preemption comes later, though within the 2 s. Each start sends about one more prompt update on each link.

**What is left, and why.** Take a guard that has promised a start, and a fade that leaves room for it or for a stream of lower rank. In one history the home saved the start quickly and said `ok`. In the other its disk was slower, and the refusal got there first.
The guard's inputs are the same until news comes from the home. If it must decide before that, to keep the 2 s or a buffer, then preempting the stream is wrong in the second history, and anything else is wrong in the first.
So this remains when the fade falls within the time that saving takes, and either stream's home is far away or the fade is deep. A learned capacity or a new conflict gets no wait either, as its age is not known. `airfare audit` does not see these evictions.

**Tests.** `tests/protocol/test_pending_starts_in_a_fade.py`. The last is an expected failure.
