# A start whose sender had gone preempted a running stream after a crash

**Found by** a review of loosened tests.

**How it showed.** A home saved a start and crashed before it answered, and the sender went away. Another stream was admitted to the airtime. After the restart the unanswered start preempted it, and kept the airtime for five minutes. The tests that forbade this had been given a lower priority.

**The cause.** Every saved start was recovered at its rank, because the disks looked the same whether or not its `ok` had arrived.

**The fix.** The home notes the `ok` in the step that gives it (`Use.RAN`), without waiting for a group commit. A recovered stream with no such note applies as a start does, and stays `stalled` until it has room. A repeat of its start or a follower gives it its rank at once. A listing or an operator's cap does not.
No start is ever withdrawn, which is what [lost confirmed starts](an-ok-with-no-room-after-a-crash.md) in earlier attempts.

**What it costs.** A busy home syncs more often. If every disk loses the note, a confirmed stream waits for its follower before it preempts anybody.

**A bug in that fix,** found by a review of changed tests. Such a stream was judged as a start is, so the seat of a preempted stream counted against it, and it stayed stalled on idle airtime. Once it has waited for 10 s, it now applies again with lapsed terms. Stewards leave out, for such a path alone, the seats that have been empty for 10 s. They call it preempted if higher ranks fill the group. No other path applies with such terms, so the wire format is unchanged.

**Another design, on paper only.** Such a stream could be admitted at the lowest rank. It would then keep a seat that refuses other starts, and would need a second path to get its own rank without a pause.

**The tests.** `test_a_saved_start_that_is_never_asked_again_evicts_nobody` and those after it in `tests/protocol/test_recovery.py`, and the recovered start in `tests/protocol/test_forgotten_seats.py`.
