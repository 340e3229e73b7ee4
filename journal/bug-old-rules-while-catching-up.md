# A relay that was catching up kept the rules from before its crash

**How it showed.** It had crashed in a fade and lost its disk. A stream through it was granted 4,000 kbps and received 1,030, for up to 315 s.

**The cause.** The enforcer did nothing until the relay had recovered its own streams, although it carries others' meanwhile.

**The fix.** It adopts the old queues at once, with the present pace, and replaces the other rules after 5 s at most. The cost is that its own stalled streams then pass as traffic with no grant, until it has caught up.

A second reader put back the test's single window, where it had been allowed 15 tries. The cost above has an expected failure, `test_a_stalled_stream_is_still_dropped_while_its_home_is_slow_to_catch_up`.

**The test.** `test_a_relay_that_is_still_catching_up_does_not_keep_the_rules_from_before_its_crash` in `tests/radio/linux/test_rules.py`.
