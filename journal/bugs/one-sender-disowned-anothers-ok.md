# One sender disowned a start for which another had an `ok`

**Found by** a second reader of the fix for [a start that the library disowned](a-restarted-program-disowns-its-start.md).

**How it showed.** A sender's `ok` was lost. A second one sent the same start, and got `ok`. The home crashed, the first sender's retry said `unanswered`, and the stream was refused and deleted.

**The cause.** The home saved who had begun a stream, but not that anyone else had been answered.

**The fix.** Before it answers a start from another sender, the home saves that the stream is `shared`. Nobody can disown it then. A stream that has been followed or capped needs no such note.

**The cost.** One byte in each saved session, and one commit for the first such repeat, which gets 503 while nothing can be saved. A retry that leaves `asked_at` to the relay counts as another sender's.
If the air has gone, the first sender [waits for room](listed-and-then-refused.md).

**The test.** `test_a_sender_whose_ok_was_lost_does_not_disown_the_ok_of_another`.

**A third reader** found two more ways to the same loss.

- The note was skipped if the stream had a follower, even while that fact was not saved yet. Now only a saved follower counts (`test_nor_does_it_if_the_other_had_only_just_followed_the_stream`).
- Release 1.0.0 drops the notes, so a home that had lost its disk took a shared or followed stream for an unused one. Now nobody can disown a session whose notes were dropped (`test_nor_does_it_if_an_older_release_has_dropped_the_note_of_the_other`).
  The cost is that such a start waits for room although it may never have been answered. The two cases look the same, and an acknowledged start comes first.
