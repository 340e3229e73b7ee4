# A second box with voters of its own

**Found by** a tester of the fix for two boxes with one name.

**How it showed.** A second box ran for 20 s under a home's name, beside the home's two neighbours and three of its own, and was switched off.
The home answered 503 for 328 s, with nothing in `missing_voters`, and then stopped all its streams as abandoned, even one that was followed throughout.

**The causes.** The box had made its own neighbours voters. The home [recovered again](two-boxes-with-one-name.md), could not reach them, and went on by abandonment.
A subscription sends its `Refresh` only when it connects, and this one had stayed open, so the new recovery had never heard of it.

**The fix.** Four times in each `abandon_after_s`, the daemon asks again for every subscription whose session the relay no longer has. So a followed stream is kept in doubt, and is not stopped.
A subscription to a stream that turns out to be unknown now ends. While the home recovers again, `missing_voters` names the other box's voters.

**The tests** are `test_a_home_that_recovers_again_is_told_of_the_senders_that_still_follow` and `test_a_home_names_the_voters_of_the_other_box_that_it_cannot_reach`.

**What is left.** The streams stay stalled until the home is restarted with `--trust-disk`, or their senders stop them. The box could have confirmed a stop on those voters alone, and the home cannot show that it has not.
