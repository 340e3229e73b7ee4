# One follower stalled all of a restarted home's streams

**Found by** the survey of `60a44b9`.

**How it showed.** A request with a version above the ledger's, even for a stream that never existed, kept a restarted home from answering for 300 s.

**The cause.** Such a version shows that a commit may be missing, so it blocked every exact proof.

**The fix.** It now blocks only the quorum. Once every neighbour has reported, only that stream is in doubt. A version that no home could have issued is ignored, since it would overflow the ledger's numbers.

A quorum is now accepted too if none of its voters has restarted since the home last wrote to it. Then no disk but the home's can be old, so the quorum has every commit, and the version is false.

**What is left.** After a power cut that leaves a neighbour dead, a false version still holds up the home until abandonment. With two old disks, the same follower would be telling the truth to the same disks. `GET /v1/streams` gives 503 while any stream is in doubt.
A second reader weighed accepting the quorum, with only that stream in doubt. A true version shows that the quorum has missed a commit, so the other streams could then run past their stops. The wait stays, as an expected failure.

**Tests.** `tests/protocol/ledger/test_waits.py`. The old test, in which every disk is old and the whole home waits, is kept in `test_lost_disks.py` as an expected failure: the home cannot tell it from a false version.
