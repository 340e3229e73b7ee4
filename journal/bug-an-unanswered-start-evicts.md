# A start that was never answered evicted a stream

**How it showed.** A home crashed between saving a start and answering it, and another stream got the air. After the restart, the sender repeated the start without `unanswered` and followed it, or only followed it. The other stream was preempted.

**The cause.** The home took any follower for proof that the start had had its `ok`.

**The fix.** A proof is now one of two things. The home saves a note when an admitted stream is first followed or capped. Or a follower shows a version. Before the home gives a version to a sender that has proved nothing, it saves that versions
from this incarnation on do not count. Without a proof, a stream takes only free air.

A note that the `ok` was *sent* would not do: the sender may have hung up, and its stream would then evict.

**What cannot be mended.** Take two histories. In one, the home dies just after its `ok` has arrived. In the other, it dies just before sending it. The disks are the same, and so is a sender that shows neither a version nor `unanswered`.
The first stream is owed its rank and an `ok`, and the second must be refused and evict nobody. The home must do the same in both, so it never takes back a start and never evicts: it answers `ok`, and the stream is `stalled` until it has room.
Each half of that is an expected failure in `tests/protocol/test_recovery.py`.

A second reader weighed a third answer, which is 503 until there is room. That is never false. But the first sender would wait too, without following, and its acknowledged stream would be abandoned after five minutes.
If its retries counted as following, the wait would have no end. It was not built.

A stream is also listed as soon as its `ok` is sent. If that `ok` is lost and the home crashes, a retry with `unanswered` can have it refused after it was listed. To list it only once it is in use would hide acknowledged streams,
and to keep it would give an `ok` to a start that does not fit. That is an expected failure in `test_order_of_requests.py`.

A third reader built three ways out, and ran each against the 263 cases of that file and `test_recovery.py`. None was kept.

| what was tried | what came of it |
| --- | --- |
| List a start only once nobody can disown it. | An acknowledged stream that nobody follows is never listed, and looks unknown. 83 cases failed. |
| Let a listing save that the start can no longer be disowned. | Looking at a home turns a right refusal into an `ok` for a start that has no room. 11 cases failed. A crash just after the listing also loses the note, unless every listing waits for a commit. |
| Never refuse such a retry, but answer 503 until there is room. | No start is withdrawn. But every start that a crash left unanswered and without room, listed or not, waits with no bound, until it is abandoned. 23 cases failed. |

A home cannot tell a lost `ok` from one that reached a sender who does not follow. So it must list both, and the retry then gets a refusal, an `ok` without room, or no answer. Each breaks a promise.
Only the last is late rather than wrong. It would need the tests of timely refusals to become expected failures, and an answer for the retry that comes after abandonment.

**The cost.** One more write for each stream, for which no follower waits.

**The tests.** `test_a_start_that_was_never_answered_evicts_nobody_however_its_sender_comes_back`. The old `test_a_recovered_stream_has_its_rank_again_as_soon_as_it_is_followed` required this very eviction. It now uses a start that had its `ok`, with the same times and assertions.
