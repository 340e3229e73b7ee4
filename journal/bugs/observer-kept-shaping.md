# A relay that was restarted to observe went on shaping

**Found by** the survey of `60a44b9`.

**How it showed.** After a crash, and a restart with `observe_only`, the old rules stayed for good.

**The cause.** Only a relay that shaped ever removed rules.

**The fix.** One that observes removes them as it starts, which takes a few runs of `tc` and `nft`.

**The test.** `test_a_crashed_relay_that_is_restarted_to_observe_touches_no_packet` in `tests/radio/linux/test_rules.py`.
