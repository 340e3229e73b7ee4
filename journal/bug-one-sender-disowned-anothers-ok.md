# One sender disowned a start for which another had an `ok`

**How it showed.** A sender's `ok` was lost. A second one sent the same start, and got `ok`. The home crashed, the first sender's retry said `unanswered`, and the stream was refused and deleted.

**The cause.** The home saved who had begun a stream, but not that anyone else had been answered.

**The fix.** Before it answers a start from another sender, the home saves that the stream is `shared`. Nobody can disown it then. A stream that has been followed or capped needs no such note.

**The cost.** One byte in each saved session, and one commit for the first such repeat, which gets 503 while nothing can be saved. A retry that leaves `asked_at` to the relay counts as another sender's.
If the air has gone, the first sender gets `ok` and a stalled stream, as the second did.

**The test.** `test_a_sender_whose_ok_was_lost_does_not_disown_the_ok_of_another`.
