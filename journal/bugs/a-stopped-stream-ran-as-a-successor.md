# A stopped stream ran again as a successor

**Found by** the developer who wrote successors.

**How it showed.** With an old image of the home's disk, and the stop on a dead replica, the sender ran until that replica was back.

**Cause.** No sender can tell that from a plain power cut.

**Fix.** Successors are [removed](../no-successors.md). `send` waits.

**Test.** `test_a_stream_that_was_stopped_while_its_sender_was_not_listening_never_runs_again`.
