# Four starts that are answered late

**Found by** the survey of `60a44b9`, which listed a part of it as already known.

The tests are in `tests/protocol/test_late_answers.py`. One case is mended, one in part, and the rest are expected failures.

| case | why | what was done |
| --- | --- | --- |
| Beside the streams of a restarted home whose senders are away, 12.6 s. | Their seats may or may not be owed, so the start can be neither admitted nor refused until they lapse. | Mended for streams that were ever followed or capped: they come back at once, and the start is refused in time. For the others, a refusal is wrong if they had no `ok`, and an admission is wrong if they had. |
| The route flaps every 2 s, five hops away. | Reserving the path takes longer than the route lasts. An `ok` needs a reservation, and a refusal would be wrong, as both routes are whole. | Mended in part. If routing is slow to mend each break, the start is refused as `unreachable` after 7.5 s, once it has met two. Since a break must stand for 3 s, it had waited for as long as the route flapped. If routing is instant, or as slow as the flaps, it still waits. A route could be pinned while a start is pending, but packets do not follow a pinned route. |
| The start was first sent in an outage, and has no `waited_s`: 17 to 25 s from then, and 13 s with it. | The home cannot know how long it has waited, so it allows it the full time for seats to lapse. | Nothing was tried. `asked_at` could tell, but a wall clock that jumps would then have starts refused wrongly. |
| Into fairly full air just after a power cut: 12.9 s, with every relay back. The check from outside sees such waits around most faults. | [Seats that a restarted relay may owe](forgotten-seats.md) counted until they lapsed. | [Mended](debts-kept-starts-waiting.md). |

The saved run of the last case came to keep its 10 s by luck, and for a while its test only compared the two waits. A second reader put the first test back, and found that five of six other seeds are still late without `waited_s`, and none with it. Three of those were the expected failure, and which ones are late changes with the protocol's timing.
A third reader made each seed a case of its own, so that the mark excuses nothing but a late start, and added the same seeds with `waited_s`.
