# A retried start undid a stop that only an absent disk had

**Found by** a second reader of the fix for [going on without the replicas](going-on-without-the-replicas.md).

**How it showed.** A start's `ok` was lost, and an operator stopped the stream. The home lost its disk, and went on by abandonment. A retry then ran the stream, if it had no `waited_s`,
or came only after the home had gone on. That held even after the disk with the stop was back.

**The cause.** Only the names that senders had spoken of during the recovery were in doubt. Any other stop on a returning copy was overwritten.

**The fix.** The manifest lists the neighbours that the abandonment has not read. While there are any, the home answers `unavailable` to a start of an unknown stream, unless the start shows that it was first sent since the restart.
It saves the stops from each copy that returns. The list is emptied ten minutes after the restart, when those stops would be forgotten.

**The cost.** Such a start waits for up to 615 s, and not 315 s, and longer if the home restarts again. A first attempt with `waited_s=0` and no number cannot be told from one that does not say, so only its retry is taken.
The library numbers its starts, and does not wait. A stale stop on a returning copy can keep its name from being used for ten minutes.

**Tests.** `test_a_retry_that_does_not_say_how_long_it_has_waited_does_not_undo_a_stop_on_an_absent_disk` and the three after it, in `tests/protocol/ledger/test_one_bad_disk.py`. The last keeps the 315 s, as an expected failure.

**A third reader** found two faults, with tests in `tests/protocol/ledger/test_unread_copies.py`.

- A start went on waiting after one of two dead replicas had returned with nothing new, although that completed a quorum and the old streams had resumed. We tried emptying the list when a returning copy completes the proof.
  That copy may be old too, and [a retry then ran a stopped stream](two-old-disks-forget-a-stop.md), so we undid it. The home waits for every copy, and `test_it_is_taken_once_a_returning_replica_completes_the_quorum` is expected to fail.
- A neighbour with release 1.0.0 does not store the list. A home that recovered from that neighbour's copy forgot it, and a retry ran a stopped stream. The list on the home's own disk now stands in. If that disk is lost as well, so is the list.

The wait in the outside run `follower-with-no-version` is needed. Two replicas are dead there, and the home cannot tell its disk from one that has missed a stop which only they have.
