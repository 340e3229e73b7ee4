# Evicting nobody for a start

**The problem.** The independent check found 6 of 355 preempted streams that had given way to a start which was then refused. A start took its
rank as soon as one hop held it. In a fade, the same guard would then evict a stream for it, and refuse it.

The rank was there for a reason. A guard learns of an admission up to 2.5 s after it has confirmed the hold, and an overload must be decided in half a second.

| option | why not |
| --- | --- |
| evict starts first | It may have been admitted meanwhile, and is then preempted out of rank. |
| wait for the start's fate | If it was admitted, the overload lasts up to 4.6 s. |
| stall the victim, and bring it back | A stall on a whole route. |
| answer `ok` only when every guard knows | A second round trip for every start. |
| **shrink the time in which a guard cannot know** | chosen |

Until a guard has confirmed its hold upstream, it knows that the start is not admitted, and can keep it so. The confirmation is now a *pledge*, shown on the
board. We measured in the simulator, on meshes like the check's: 16 relays, 350 or 600 starts in 48 s, a fade or crash every few seconds.

| rule | runs, starts in each | preempted | needlessly | refused | as `busy` | mean wait for `ok` |
| --- | --- | --- | --- | --- | --- | --- |
| any hold gives rank | 42, 350 | 1,263 | 16 | 7,611 | 44 | 1.84 s |
| only a pledge does, and only in a true overload | 42, 350 | 1,228 | 3 | 7,695 | 5 | 1.80 s |
| the same | 32, 600 | 1,099 | 3 | 12,796 | 45 | 2.01 s |
| and refuse past 90%; no pledge while a hop upstream offers nothing | 32, 600 | 1,072 | 4 | 12,927 | 4 | 1.84 s |
| **and, if it outranks anyone, none until every hop upstream holds** | 64, 600 | 2,164 | 0 | 25,959 | 63 | 1.95 s |

The cases of the second row were pledged at the far end while a nearer hop was still undecided. We guessed that the nearer hops' offers would show that, at no
cost in time; they did not help. Waiting for their holds costs a trip when one is slow, so only starts that could evict someone do it.

It cannot be made impossible: this is a commit among guards, and one may still refuse just after another has pledged.

## Why starts were `busy`

They were small starts, told to wait behind other starts in groups that admitted streams had nearly filled. A refusal is fair
from 90%, so a start that is blocked there no longer waits. That admits 2% fewer starts in these meshes, and took those that waited over 5 s from 509 to 243 of 19,000;
the last rule gives half of that back. On real relays (the check's seed 11, once each), `busy` went from 29 of 1,954 refusals to 2 of 2,029, and
needless preemptions from 3 of 48 to none of 66.

## An eviction that was undone

Chaos seed 22359: a sender was silenced once its home's disk had the eviction, and 30 ms later the home lost that disk. The stream came back, so it had
stalled for nothing. Nothing needs to be told before the witnesses have it, except that the overload must end. The promise allows for eight hops, so a stream
with fewer has 0.18 s to spare for each, and up to six hops that covers the save. The sender now goes straight from `active` to `preempted`.

Counting from the guard that evicted would spare more. But an eviction hides all later news on its path, which may be a cut from further away.

## Tried again

`test_a_start_that_is_then_refused_evicts_nobody_in_a_fade` shows the problem on a long path. Leaving a start out of preemption once the group refuses it did not mend that.
Ranking every pending start last did, and passed `test_eviction.py`. It was not kept, for the first reason in the table above: a start whose `ok` is on its way would be preempted out of rank.
