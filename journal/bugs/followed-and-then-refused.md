# A start was refused although another client had just followed its stream

**Found by** the author of [the fix for listings](listed-and-then-refused.md), reading the code.

**How it showed.** A start's `ok` was lost, another client followed the stream, and the home crashed before it had saved that. The sender's retry with `unanswered` was refused.

**The cause.** The first follower was answered before its note was saved. To make every first follower wait had been ruled out, since a healthy stream would stall whenever a commit takes over 1.05 s.

**The fix.** Until that note is saved, the home now gives a version of the stream only to its sender. So a follower that shows one has had the `ok`, and is answered at once. Any other waits for the commit.
A start that does not say `unanswered` needs no note. The answer to an invalid cap gave a version away too, and no longer does.

**The cost.** A sender that says `unanswered`, and then follows without a version, gets its first grant a commit later. It stalls itself if that takes over 1.05 s. The library shows its version.
`test_a_subscription_does_not_wait_behind_hundreds_of_starts` keeps such a follower as an expected failure.

**The tests.** `test_a_stream_that_was_followed_just_before_the_crash_is_not_refused_although_its_ok_was_lost`. As an expected failure it did not look at whether the follower had been answered. It now requires a refusal exactly if it was not.
`test_the_senders_own_follower_waits_for_no_commit` guards the common case.
