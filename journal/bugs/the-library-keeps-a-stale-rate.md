# The library kept an active rate through a stall

**Found by** the survey of `60a44b9`.

**How it showed.** `sender.grant` stayed `active` for ever, or `send` yielded a rate that had been withdrawn seconds before.

**The cause.** A `Sender` took grants from answers whether or not it was following: after `follow()` had failed, after a bare `cap()`, while its first subscription was still hanging, and after its context was left. And it queued 64 grants for a slow reader.

**The fix.** It holds an active grant only while it follows. `start()` begins to follow anew if it has to. A reader is not given an active grant that was replaced over 0.15 s ago.

**The tests.** `test_no_sender_keeps_or_is_handed_a_rate_through_a_stall`, and `test_a_grant_lapses_in_time_although_an_earlier_attempt_to_follow_still_hangs`.
