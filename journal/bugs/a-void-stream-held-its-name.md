# A void stream held its name after a merge

**Found by** a tester of the fix for [two histories](two-histories.md).

**How it showed.** A home went on from an empty disk, by abandonment or with `--trust-disk`. One old neighbour came back with a stream that was void. A new start of that name got 503, and then 409 for ten minutes.

**The cause.** The merged start was in doubt until it was abandoned, and was then remembered as a stop.

**The fix.** A merged start that nobody follows while it is in doubt gives way to any other start that has asked for its name.

**What was tried, and failed.** Dropping every such start hid from its own sender that it had been abandoned. The random histories of two boxes counted that as a lost start, in 5 of 160.

**What is left.** The name is still held for `abandon_after_s`. The copy may be a second box's, whose sender is about to follow the stream here.
`--trust-disk` on an empty disk does not give up such copies, if no neighbour is up. A new spare box is started in just that way, and would overwrite the real ledger.

**Test.** `test_a_merged_stream_that_nobody_follows_leaves_its_name_free`.

## Two more ways to the same wait

**A start with the same body** was taken for a repeat by the stream's own sender. So it kept the void stream in doubt, and got 503 for as long as a voter was dead.
It now only waits for the name, if it has never had an answer and was first sent since the restart. A repeated start does not keep a running stream from being abandoned either.
That leaves a stream with a cap: the start may be a restarted program's, and would lose a confirmed cap that nothing shows to be void. It waits as before, or until somebody stops the stream.
The tests are `test_a_new_start_waits_only_until_the_void_stream_of_its_name_is_abandoned`, and the expected failure `test_a_new_start_with_the_same_body_waits_only_so_long_for_a_void_stream_with_a_cap`.

**A pause** made the home forget that another start had asked for the name, which was then held as a stop. That now outlasts a pause (`test_it_does_so_although_the_home_was_paused_after_the_other_start_had_asked`).
