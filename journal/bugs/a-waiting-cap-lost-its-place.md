# A cap that waited for a commit undid a later one

**Found by** a second reader of the fix for [caps in a row](caps-in-a-row.md).

**How it showed.** Three caps arrived within one commit, of 500, 2000 and 500 kbps. All got `ok`, and the stream was left at 2000. No fault was needed.

**The cause.** Since [caps in a row](caps-in-a-row.md) were mended, a cap waits while an earlier change is being saved. One with no number got its number only after that wait. So it outranked a numbered cap that was sent meanwhile.
And a cap that repeated the one being saved seemed to change nothing, so it did not queue at all.

**The fix.** A cap that has to wait takes its number at once, and later caps queue behind it.

**The cost.** At most one more write, for a cap that changes nothing.

**The test.** `test_a_cap_that_waits_for_a_commit_does_not_undo_one_that_arrives_after_it`.
