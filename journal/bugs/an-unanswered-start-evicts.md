# A start that was never answered evicted a stream

**Found by** the survey of `60a44b9`.

**How it showed.** A home crashed between saving a start and answering it, and another stream got the air. After the restart, the sender repeated the start without `unanswered` and followed it, or only followed it. The other stream was preempted.

**The cause.** The home took any follower for proof that the start had had its `ok`.

**The fix.** A proof is now one of two things. The home saves a note when an admitted stream is first followed or capped. Or a follower shows a version. Before the home gives a version to a sender that has proved nothing, it saves that versions
from this incarnation on do not count. Without a proof, a stream takes only free air.

A note that the `ok` was *sent* would not do: the sender may have hung up, and its stream would then evict.

**What cannot be mended.** Take two histories. In one, the home dies just after its `ok` has arrived. In the other, it dies just before sending it. The disks are the same, and so is a sender that shows neither a version nor `unanswered`.
The first stream is owed its rank, and the second must evict nobody. The home must do the same in both, so the stream takes only free air, and [its start is not answered until it has some](listed-and-then-refused.md).
That doubt now [lasts only for 13 s after the `ok`](a-stream-that-nobody-followed-lost-its-rank.md). The missing rank is an expected failure in `tests/protocol/test_recovery.py`.

**The cost.** One more write for each stream, for which [few followers wait](followed-and-then-refused.md).

**The tests.** `test_a_start_that_was_never_answered_evicts_nobody_however_its_sender_comes_back`. The old `test_a_recovered_stream_has_its_rank_again_as_soon_as_it_is_followed` required this very eviction. It now uses a start that had its `ok`, with the same times and assertions.
