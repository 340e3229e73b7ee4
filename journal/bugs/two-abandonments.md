# Two abandonments with one old disk undid a stop, and lost a start

**Found by** a second reader of the fix for [going on without the replicas](going-on-without-the-replicas.md).

**How it showed.** A home went on by abandonment with two of its four neighbours, and confirmed a stop. Its disk was restored from before that, and it went on with the other two.
When the first two came back, the stopped stream ran again. If the home restarted as they came back, a start that was confirmed after the second abandonment was lost.

**The cause.** Both abandonments skipped to the same incarnation. The home took the first one's copies for its own work, in which a missing stream means nothing. In a recovery, the first one's higher versions won.

**The fix.** Each abandonment begins a branch, with a random number, and the manifest remembers the last four. A copy of another branch is not the home's own, does not win a recovery against the home's disk,
and says nothing of a stream that began in the home's branch. If that copy is on a read quorum of the home's replicas, the home's disk is the old one, and the copy wins as before.

**What was rejected.** A new ledger id at each abandonment. Neighbours with release 1.0.0 drop the id of the replaced ledger, so a disk that is a few seconds old could have overruled them.

**The cost.** A field at the end of the manifest. The model of two abandonments needs four neighbours and two restarts, which is more than `make verify` explores.

**What is left.** The second abandonment can report an unfollowed stream as stopped under a lower version than the first did. No disk or sender within reach knows of the first, so only a clock could order them:
the home may go on with z and d and then with x and y, or the other way round, and it sees the same disks when it is first as when it is second. Whichever of the two gets the lower number is wrong in one of these histories.
Waiting for the absent copies would tell them apart, but then no stop could be confirmed until they were back.

A follower that showed the higher version ignored that last grant, and stayed stalled for good. The home now skips past a shown version before it answers, while it knows that it may have missed a copy.
So a lower version is seen only in a listing, or by a client that shows none. [A first empty disk](an-empty-disk-repeated-a-leap.md) no longer has that effect.

**Tests.** Those that use `abandoned_twice`, in `tests/protocol/ledger/test_diverged_histories.py`.
