# The library disowned an acknowledged start

**Found by** the survey of `60a44b9`.

**How it showed.** A program that asks for the same `Stream` at every boot restarted with its relay. Its start was judged afresh and refused, and the stream and its cap were deleted.

**The cause.** `Sender` said `unanswered` whenever that object had no grant, although an earlier run had had the `ok`.

**The fix.** Each `Sender` sends a random `asker`, which the home saves. Only the same asker can disown a start, and nobody can once the stream has been followed or capped. A first patch added up to 10 ms of noise to `asked_at`. That also works with a 1.0.0
home, but it changes ranks at random, so it was taken out.

**The cost.** Nine bytes in each saved session. A home of release 1.0.0 still has the bug.

**The tests.** `test_a_later_run_of_a_program_does_not_disown_the_start_of_an_earlier_one`, and `test_an_acknowledged_start_survives_a_power_cut_that_restarts_the_sender_too` on real relays.

A second reader tried two senders at once, and found that [the first could disown the second's `ok`](one-sender-disowned-anothers-ok.md).
