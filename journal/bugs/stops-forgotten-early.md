# A busy home forgot a stop after 16 s

**Found by** the survey of `60a44b9`, which listed a part of it as already known.

**How it showed.** Behind 512 later stops, a late start ran a stopped stream again. After a restart or a pause, the newest stop could be the first to go.

**The cause.** A home made room by forgetting stops, and rebuilt their order from their slots.

**The fix.** Only time removes a stop: ten minutes from its last answer, or from a restart. A home that has no room answers starts with `busy`. With the old limit of 4,096 records, a gate that restarts with 3,000 households would have had to wait ten
minutes for most of them, so stops have 4,096 more.

**The cost.** Up to 30 MB at 4 kB a stop, and a longer ledger to copy. A home takes 7 to 13 starts a second in the long run. Each restart begins the ten minutes again, since no clock survives it.

**The tests.** `test_a_stop_is_remembered_behind_hundreds_of_others` and the next two, in `tests/protocol/test_order_of_requests.py`. A test in `test_home.py` had required the early forgetting, and now requires the opposite.

A second reader tried a home that is full, and found that [the stops of streams that never ran clogged it](stops-that-clog-a-full-home.md).
With real relays and 8,192 records of four layers, 500 of them running, the home took 84 MB, and listed them 2 to 3 s after a restart, also from an empty disk and from replicas of 1.0.0. Its running streams could be capped and stopped throughout.
After a rollback to 1.0.0, the names that were stopped before any start are listed as stopped streams to `?`.
