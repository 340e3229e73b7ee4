# An acknowledged stream lost its rank unless somebody had followed it

**Found by** a review of the proved limits.

**How it showed.** A stream of priority 1 had its `ok`, and ran. Its home crashed, and a stream of priority 0 took the airtime. After the restart the first stayed `stalled` without bound, even once it was followed with no version. The audit and the judge of chaos excused that.

**The cause.** A home saved a stream's rank only when it was followed or capped, so that [a start whose `ok` was lost would evict nobody](an-unanswered-start-evicts.md).
But a request with no answer may take effect. A stream that has held its airtime has been admitted, whether or not its `ok` arrived, and the brief owes it its base layer.

**The fix.** The rank is noted with the stream's first grant, in the write that already noted that grant. The excuses are gone from the audit, the judge and the check from outside.

That also mended the open scenario of a stream whose link faded while its home was off.

With a follower's write gone, `test_versions.py` showed that a home whose count of grants ran out began a new epoch only at its next change. It now does so by itself.

**The cost.** A stream whose `ok` was lost in a proxy now has its rank after a crash too. A test of real relays required the opposite, in a history that the home cannot tell from an acknowledged start, and now requires this.

**What is left.** A crash in the second before that write. Saving the rank with the start itself would let a start evict that had given its reservation up while it was being saved.

**The tests.** `test_a_stream_that_ran_before_the_crash_has_its_rank_again_with_no_follower`, and the one on a first follower before it, in `tests/protocol/test_recovery.py`.

**That second is gone.** The fix was undone with [another](an-ok-with-no-room-after-a-crash.md), and then made again. The rank now goes to the home's disk and its replicas in the step that gives the `ok`, even at a home that commits in groups. That write used to wait 1 s for a sync to share.
What remains is a power cut of all of them before any has synced. Committing the rank before the `ok` would only move the doubt: a start that was never answered would then evict.
Chaos seed 70006752 had such a cut, and an old disk at the home. Letting any follower restore the rank of a stream that the home's own disk lacked mended it. A tester then had an unanswered start evict a confirmed stream that way, in 3 runs of 3, so that was undone.
On real relays, a busy home that was killed right after an `ok` still lost that rank once. Its datagrams had presumably not left yet, but that was not traced.

**That one case waits for a follower, by design.** Release 4.0 gave every saved start its rank, and so [a start with no sender preempted a confirmed stream](a-start-with-no-sender-preempted.md). With that mended, a confirmed stream whose `ok` is noted on no surviving disk stays stalled behind lower ranks until it is followed or its start is repeated.
The disks are the same in both histories, so one of the two must give way. `test_a_stream_whose_ok_is_on_no_disk_preempts_nobody_until_it_is_followed_and_then_has_its_rank` has that case.
