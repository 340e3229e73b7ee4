# A home overwrites a replacement that has dropped a gap

**Found by** two testers of the fix for [a stranger that passed for a successor](a-stranger-passes-for-a-successor.md), which caused it. It brings back part of [an earlier bug](a-home-overwrites-its-replacement.md).

**How it showed.** A home was left on while its cables went to a replacement, which confirmed a start, and then back. The start was lost if the replacement had been through three or more power cuts with a late neighbour, or had gone on by abandonment with one of the home's two replicas.
The second tester lost a stop and a cap too, although all the home's replicas had them: the stopped stream ran again, nothing was salvaged, and a restart did not help. One restart of the replacement with an abandonment was enough.
In the simulator, one such power cut is enough if the cables go back over ten minutes later.

**The cause.** `takeover._continues` wants a gap for each new branch. But only three gaps are kept, each for ten minutes, while the branches stay. And an abandonment leaves no gap.

**The fix.** Not a fourth special case. A manifest now says exactly which writes it has, so the home yields if the copy has all its commits, and [merges it](two-histories.md) otherwise.

**The tests.** The last cases of `test_a_home_keeps_the_changes_of_a_replacement_that_has_been_through_power_cuts` and `test_a_home_keeps_the_start_of_a_replacement_that_has_its_disk_and_its_two_neighbours` failed without it.
