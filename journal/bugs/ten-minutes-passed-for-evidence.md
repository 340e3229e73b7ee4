# Ten minutes passed for evidence that an absent disk had nothing

**Found by** a tester of the ledger, and a review of the proved limits.

**How it showed.** In three ways.

1. One neighbour alone saved a start, and went off. The home lost its disk. Ten minutes later its listing lacked the stream, and another stream took its name. A name that only absent replicas knew was given away likewise.
2. A start reached one replica, and was never answered. Ten minutes after the home's crash a listing lacked it. When that replica returned, the stream ran although nobody asked for it.
3. A stop was forgotten after ten minutes, and a sender that was still repeating its start began the stream again.

**The cause.** The home gave up on neighbours, closed panels and forgot stops by the clock, and then answered as if it knew.

**The fix.**

1. A home that knows that its disk is not the last one marks each unread neighbour on the roster as needed. Only that neighbour's report or `--trust-disk` clears the mark. Plain starts now wait for the same things as listings. A refusal is saved while any of those is missing, so an unnumbered retry that was refused is not listed later. The roster also keeps each neighbour's copy id, so that a renamed one is not awaited.
2. Such a row is kept out of sight, and returns if its sender asks. Deleting it could lose a confirmed start after more bad disks than are promised. At first only its own panel had to have been read since. Story 68 of `Stranding` then hid a start that another panel had confirmed.
3. The home notes when it last forgot a stop, for each of 4,096 hashes of names. A start whose `waited_s` reaches back that far is refused as `cancelled`. After a restart, that holds for every name.

A tester found that `--trust-disk` on an empty disk could act before the former neighbours had been recalled, and so missed them. It now recalls them first.

**The cost.** After a lost disk beside a neighbour that is gone for good, or a power cut that leaves a replica dead, starts without `new_name` get 503 until the operator uses `--trust-disk`. They used to be served after ten minutes. The gate and the origin send `new_name`, and do not wait.

**What was tried.** [Treating every restart as a lost disk](../experiments/every-restart-waits.patch) mends the three expected failures with an image, and fails five other tests. But one neighbour that has ever moved away then stops all listings and plain starts after the next restart or upgrade, until an operator acts. That would break working programs in plain use, so it was not taken. It is a choice, and no proof.

**What is left.** An image of the whole disk is not noticed, so the home takes it for a plain restart. A retry that gives no `waited_s` is the same request as a new start of that name.

**The tests.** `Outwaiting` in `verify/ledger` failed in 27 and 22 of 100 stories for the first two before the fix. The simulator's are in `tests/protocol/ledger/test_unheard_neighbours.py`, and `test_a_start_that_was_first_sent_before_a_forgotten_stop_does_not_undo_it`.
