# A start that is then refused evicts a stream in a fade

**Found by** the check from outside. A tester of the fixes for admission showed it without a fade, for a stream that was coming back.

**How it showed.** The outside check used to count pending starts among the streams that outrank a preempted one. Without that excuse, six drawn runs had nine preemptions of streams that fitted, at base loads of 62 to 94%. One lasted 6.5 s.

**Cause.** A guard ranked a start with the admitted streams as soon as any hop had reserved for it. It cannot tell whether the home has said `ok` meanwhile.

**The first fix** let a start count only once its guard had promised it upstream, and only when the 2 s, or a queue of 0.25 s, left no more time to hear its fate. In 400 simulated runs with a fade aimed at a pending start, 14 still evicted in vain, where 56 of 300 had.
The check from outside then found three more, in `unwritable` and `slow-processors`. Their records show a start of a higher rank that was pending at each fade, and refused afterwards.
One fade was so deep that the guard did not wait at all. In the other two a relay was short of processor time, so the guard had no wait, or the refusal took longer than it.

**Fix.**

- A start counts against a running stream only once its guard has heard that it was admitted, however long that takes. If its home or its path fails, its flow stops contending, as any other does.
- A home gives up a start's reservations as soon as a guard has no room for it. That refusal is urgent if the guard has promised the start, and so is the news of an admission that has crossed it.

| simulated runs with a fade aimed at a pending start, a third of them on relays that take turns | evicted in vain | over 95% for more than 2 s |
| --- | --- | --- |
| 500 with the running streams' home near the fade, with the first fix | 44 | 0 |
| the same, now | 0 | 2, by 0.08 s |
| 300 with both homes three to six hops from it, with the first fix | 45 | 0 |
| the same, now | 0 | 18, by up to 0.9 s |
| 400 in which a relay on the start's path also pauses or restarts, with the first fix | 52 | 0 |
| the same, now | 0 | 0 |

One more run each of `unwritable` and `slow-processors`, on the same seed, had no wrong answer.

**Cost.** If the start was admitted, the preemption comes later, and may miss the 2 s by the time that news takes to the start's home and back. On real relays, with eight hops of 180 ms, a tester saw it come 4.1 s after the fade, where it had taken 1.5 s. The link's queue grows meanwhile, by the start's base layer at most.
No guard can have both. Take one that has promised a start, and a fade that leaves room for it or for a stream of lower rank. In one history the home saved the start quickly and said `ok`. In the other its disk was slower, and the refusal got there first.
The guard's inputs are the same until news comes from the home. Before that, preempting the stream is wrong in the second history, preempting the start is wrong in the first, and waiting is late in the first. So it waits.

A tester of that fix had a start's guard fall silent just as it was admitted. The news never came, so a later fade overloaded the group for as long as the loss lasted.
A start that a silent relay has promised therefore counts at once. If it was refused after all, a stream is preempted in vain until that relay is heard or forgotten. `test_a_start_that_was_admitted_as_its_guard_fell_silent_counts_in_a_later_fade` shows the first, and `test_nor_does_one_that_was_refused_after_its_guard_fell_silent`, an expected failure, the second.
If the silence also hides the promise, the two now find that out [through other relays](a-resumption-beside-a-silent-rival.md) (`test_a_start_whose_promise_was_lost_counts_in_a_later_fade`).

**With no way round, that cannot be fixed** (`test_so_does_one_whose_promise_was_lost`, an expected failure). The guard gets the same datagrams whether the silent relay went on to admit the start, or crashed with it pending.
Its stream must be preempted in the first history, and must run in the second (`test_one_whose_guard_crashes_at_that_moment_instead_evicts_nobody`). Counting every start that had asked for airtime at a silent relay was tried: it passes the first test and fails the second.
One more message before the `ok` would not help, because that message could be the last to get through, and its sender cannot know.

**What failed.** At first an unpromised start did not count against other starts either. One that had been promised was then admitted beside it, and the second was squeezed in.
Ranking every pending start last was [tried earlier](../evicting-nobody-for-a-start.md), and preempts a start whose `ok` is on its way. A tighter estimate of the queue only took the 44 evictions to 35.

**Tests.** `tests/protocol/test_pending_starts_in_a_fade.py`. The one of the 2 s is an expected failure, and `test_an_overload_ends_within_3_s_although_a_far_start_is_admitted_just_after_the_fade` stands beside it.
