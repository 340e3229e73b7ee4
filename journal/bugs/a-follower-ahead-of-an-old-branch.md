# A follower stayed ahead of its home once the absent copies were given up

**Found by** a reviewer of the gaps.

**How it showed.** After [two abandonments](two-abandonments.md), a follower that came late was answered below the version that it showed. It ignored that grant, and never learned that its stream had stopped.

**The cause.** The home skipped past a follower's version only while it had unread neighbours or a gap. Its list of the unread can run out before the stop is forgotten.

**The fix.** It also does so if its ledger has a branch.

**The cost.** A follower of a stopped stream with a false version can cost such a home a fence and a write at any time.

**Test.** `test_nor_is_it_once_the_home_no_longer_waits_for_the_absent_copies`, in `tests/protocol/ledger/test_diverged_histories.py`.
