# Two old disks that had missed a restart lost a stop, or undid a new cap

**Found by** a second reader of the fixes for [late caps](late-caps.md) and [two old disks](two-old-disks.md).

**How it showed.** Two old disks outvoted the right one, which came back a minute later. If the old disks had missed one restart of the home, the stop and the cap on the right disk were overwritten unread.
If they had missed two, the right disk's cap replaced one that had been confirmed since.

**The cause.** The home then uses the missed incarnations again. It took a copy with its present incarnation for its own work, and a cap with a higher incarnation for the later one.

**The fix.** Both questions are now answered from memory. A copy is this run's only if this run has read it before, and a cap that this run has numbered is later than any on an unread copy.

If the home restarted once more before the right disk was back, that memory was gone. So a quorum that may be of two old disks now skips 1,000 incarnations and begins a [branch](two-abandonments.md),
which the manifest remembers. A cap that was confirmed in a branch is never replaced from a copy that does not know that branch.

**The cost.** None, but that versions jump after a power cut which leaves a replica dead.

**What was rejected.** A random leap would give the lost history the higher numbers half of the time. A note on each cap of the copies that were unread would come back stale with an old disk.

**The tests.** The three that use `outvoted_across_restarts`, in `tests/protocol/ledger/test_two_old_disks.py`, and `test_the_right_changes_win_although_both_histories_have_skipped_to_the_same_incarnation`.
