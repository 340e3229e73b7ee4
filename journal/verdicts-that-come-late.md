# Verdicts that come late

**The problem.** Three chaos runs broke `preemption`. In each, a stream was evicted from a route that it had not run on, its witnesses were slow to save
that, and the route had gone when the sender was told. Each eviction was right when it was made, so we had blamed the audit for all three. [The rule](../docs/lab.md#the-audit)
judges a preemption on every path that the stream *used*, and by that they are not alike.

| seed | the stream | told after | who was wrong |
| --- | --- | --- | --- |
| 738964, 907569 | a start, admitted on its route and evicted from it before that was saved | 4.1 s and 5.3 s from its start | the audit |
| 711364 | ran on one hop, stalled, and was evicted from a detour that lasted 5.5 s | 39 s | the system |

**The audit** took the route of 6 s before a start was sent, when there happened to be none, and so reported a load of 0.000. It now also takes the route
on which such a start asked, and passes the verdict only if each route that there was bears it out. We first meant to count every route of the span. That would have passed all three, and with them any preemption for a passing detour,
which an earlier test forbids. The new check is stricter in one case: a route that had gone before the start no longer excuses it. The record of 711364 still fails it.

**The system.** A viewer lost a stream for good for a detour that it never used, 3 s before its own link was its route again.

| option | why not |
| --- | --- |
| tell it before it is saved | A lost disk would bring back a stream that was told its end. |
| evict only while the witnesses are in reach | The last of this home's had been dead for 1.03 s at the verdict, which is not yet a silence. |
| withdraw any verdict that takes long to save | A stream that was stalled for 10 s on a whole route, and then resumes, breaks `stall`. Only its end excuses that. |
| **withdraw it if the route changes or breaks first, on a path that never held the stream** | chosen |

Nobody has been told of an unsaved verdict, so a later write may replace it. The home keeps the path open, asking for nothing, to hear of the change.
It does so for 6 s of the second try, for the reason in the third row. A stop or a cap that comes meanwhile used to be dropped, since the stream was ending anyway. It is now saved,
or the withdrawal would have turned it into a false `ok`. With the same faults as before, the stream of 711364 resumes 0.7 s after its route is back.
Of the 10,000 chaos runs from seed 1,200,001, at `85646ab`, three withdrew a verdict, and kept every promise. One other run failed: seed 1204785 broke `optimum`.

**What is left.** A home that restarts and recalls the verdict cannot know whether it was told, so it stands. Chaos seed 2006677 does that.
