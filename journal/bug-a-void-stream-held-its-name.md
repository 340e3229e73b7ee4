# A void stream held its name after a merge

**Found by** a tester of the fix for [two histories](bug-two-histories.md).

**How it showed.** A home went on from an empty disk, by abandonment or with `--trust-disk`. One old neighbour came back with a stream that was void. A new start of that name got 503, and then 409 for ten minutes.

**The cause.** The merged start was in doubt until it was abandoned, and was then remembered as a stop.

**The fix.** A merged start that nobody follows while it is in doubt gives way to any other start that has asked for its name.

**What was tried, and failed.** Dropping every such start hid from its own sender that it had been abandoned. The random histories of two boxes counted that as a lost start, in 5 of 160.

**What is left.** The name is still held for `abandon_after_s`. The copy may be a second box's, whose sender is about to follow the stream here.
`--trust-disk` on an empty disk does not give up such copies, if no neighbour is up. A new spare box is started in just that way, and would overwrite the real ledger.

**Test.** `test_a_merged_stream_that_nobody_follows_leaves_its_name_free`.
