# A start that a crash interrupted got a misleading answer

**Found by** the check from outside.

**How it showed.** A home saved a start, its sender never got the `ok`, and the home crashed. Another stream took the air. Then one of two things happened.

- The stream was listed, and the sender's retry with `unanswered` was refused (`start-asked-again-after-a-crash` and `start-asked-again-much-later` in `make outside`).
- The retry had no `unanswered`, or the record came from release 1.0.0, and it got `ok` for a stream that had no room.

**The cause.** A home cannot tell a lost `ok` from one that reached a sender who does not follow. It guessed, and the listing and the answer guessed differently.

**The fix.** The home says nothing of a start that it might have to take back.

1. A start is saved only while a sender waits for the answer. One whose sender has hung up leaves nothing to be unsure of.
2. Before the home shows a stream to anyone but its sender, in a listing, a `why` or to a follower after a restart, it saves that it has. Such a start is never withdrawn.
3. A recovered start that cannot be withdrawn, and has no proof of an `ok`, gets 503 until it has air. If nobody follows it, abandonment ends that wait, and the answer is `ok` with a `stopped` grant.

**What was tried before.**

| attempt | what came of it |
| --- | --- |
| List a start only once nobody can disown it. | An acknowledged stream that nobody follows was never listed. |
| Let a listing save that the start cannot be disowned, and nothing else. | Looking at a home turned a right refusal into an `ok` without room. Rule 3 mends that. |
| Never refuse a saved start. | Every interrupted start without room waited, listed or not. |

**The cost.** If a start [said `unanswered`](a-plain-start-could-not-be-listed.md), the first listing of a stream that nobody follows takes a commit, and gets 503 while nothing can be saved. So the daemon saves the note unasked 13 s after the `ok`, when a sender that missed it has asked again.
A start under rule 3 is not answered within 10 s, even if an earlier attempt had its `ok`.
No home can avoid that: it dies either just before sending the `ok` or just after, its disk and the retry are the same in both, a refusal is wrong in one history, and an `ok` in the other. The README lists the expected failures.

A stream's first follower [was left out of rule 2 at first](followed-and-then-refused.md).

**The tests.** `tests/daemon/test_interrupted_starts.py`, and the part on starts in `tests/protocol/test_order_of_requests.py`.
