# Two old disks that had missed a restart lost a stop, or undid a new cap

**How it showed.** Two old disks outvoted the right one, which came back a minute later. If the old disks had missed one restart of the home, the stop and the cap on the right disk were overwritten unread.
If they had missed two, the right disk's cap replaced one that had been confirmed since.

**The cause.** The home then uses the missed incarnations again. It took a copy with its present incarnation for its own work, and a cap with a higher incarnation for the later one.

**The fix.** Both questions are now answered from memory. A copy is this run's only if this run has read it before, and a cap that this run has numbered is later than any on an unread copy.

**The cost.** None.

**What is left.** If the home restarts once more before the right disk is back, that memory is gone, and the numbers mislead as before. Three designs were weighed, and none was built:

| design | why not |
| --- | --- |
| A random leap of the incarnation at each restart. | It would tell the two histories apart, but the lost one would have the higher numbers half of the time, and undo caps more often than now. |
| Each cap notes which copies were unread. | An old disk brings back an old note, which then keeps a truly later cap from being salvaged. |
| Each manifest lists its earlier incarnations, with a random id for each. | It should work, since it shows where two histories part. It changes the manifest and the model. |

**The tests.** The three that use `outvoted_across_restarts`, in `tests/protocol/ledger/test_two_old_disks.py`. The last is an expected failure.
