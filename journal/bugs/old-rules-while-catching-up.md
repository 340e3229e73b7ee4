# A relay that was catching up kept the rules from before its crash

**Found by** the survey of `60a44b9`.

**How it showed.** It had crashed in a fade and lost its disk. A stream through it was granted 4,000 kbps and received 1,030, for up to 315 s.

**The cause.** The enforcer did nothing until the relay had recovered its own streams, although it carries others' meanwhile.

**The fix.** It adopts the old queues at once, with the present pace, and replaces the other rules after 5 s at most.

That first let its own stalled streams pass as traffic with no grant, until it had caught up. A relay with no disk does not know them, but the kernel does. So they are now listed in a chain of their own, which the restarted relay leaves alone
while it points every grant at the queue that drops. Keeping their old grants was rejected, since their reservations are gone by then. A stream that was stopped meanwhile is dropped until the home has caught up, too.

A second reader put back the test's single window, where it had been allowed 15 tries.

**The test.** `test_a_relay_that_is_still_catching_up_does_not_keep_the_rules_from_before_its_crash` in `tests/radio/linux/test_rules.py`.
In `test_enforcer.py` beside it, `test_a_stalled_stream_is_still_dropped_while_its_home_is_slow_to_catch_up` and the test after it.
