# A stream that nobody followed lost its rank in a crash, however long it had run

**Found by** the author of [the fix for unanswered starts](an-unanswered-start-evicts.md), reading the code.

**How it showed.** A stream of priority 1 was started with `curl` or `airfare stream start`. Its home crashed, and a stream of priority 0 took the air. After the restart the first stayed stalled, even when somebody followed it.

**The cause.** A home took only a follower or a cap for proof that a start had had its `ok`.

**The fix.** The API watches for the sender's machine to acknowledge the `ok`. If it has, and nobody follows the stream 13 s later, the daemon follows it once itself, which saves the proof.
It waits that long because a proxy may have lost the `ok`, and its sender has then asked again. An `ok` that is never acknowledged proves nothing, as before.

A tester of this fix found that it missed `airfare stream start`, whose reset overtook its delayed acknowledgement, and any sender that had closed before the relay ran again.
A `Client` now acknowledges what it has read before it closes, on Linux, and the relay also looks at a connection that its sender has closed (`test_an_answer_counts_as_received_although_its_sender_closes_at_once`).

**What is left.** A crash in those 13 s, or in the commit after them. No home can close that gap altogether, as the earlier entry shows.

**The cost.** A commit for each stream that nobody follows, and a copy of each start's socket for a quarter of a second. If a proxy loses an `ok` and its sender stays silent for 13 s, that stream has its rank after a crash too.
It had been admitted and had held its air for that long, and the case needs three faults where the old one needed one.

**The test.** `test_a_stream_that_nobody_follows_has_its_rank_after_a_crash_only_if_its_ok_has_arrived`.
