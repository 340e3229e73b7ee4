# Missing rules were neither reported nor made again

**Found by** the survey of `60a44b9`.

**How it showed.** With `nft` failing, the status said `shapes: true`, so the origin stopped pacing. A class or a rule that had failed once was never tried again, and a flushed table stayed empty.

**The cause.** `shapes` looked only at the queues' roots. Failures were remembered as if they were final. The check asked only whether a chain existed, and `nft flush` leaves chains in place.

**The fix.** `shapes` is false while any rule is missing, and each check tries the missing ones again. The checks of all five kinds of table look for a rule. Looking for the word `accept` did not work, since a flushed base chain still lists its policy.
It costs one more run of `nft` every 5 s in the relay, and every 2.5 s in the gate.

**The test.** `test_a_relay_whose_nft_fails_does_not_tell_senders_that_it_shapes` in `tests/radio/linux/test_rules.py`, the last two in `tests/radio/linux/test_enforcer.py`, and the last in `tests/gate/test_table.py`.
