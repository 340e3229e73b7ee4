# A cap was undone by a history that had not known of it

**Found by** a tester of the ledger, and a review of the proved limits.

**How it showed.** A cap after `--trust-disk` lost to an earlier one, if the lost history had been trusted too. A spare box whose clock was ahead undid the home's later cap. A trusted spare's abandonment ended a followed stream, once the home had lost its disk.

**The cause.** Each override adds one era to what its own disk knows, so two histories can share an era. The time of day then ordered them.

**The fix.** `ledger/caps.py` uses other evidence, in this order.

1. At each greeting, a replica and the home measure bounds on the offset of their clocks. The replica keeps those in memory for eight runs, and gives them to the next. Two caps whose corrected times do not overlap are ordered by them.
2. A cap lists the overrides that its maker knew. If the higher-numbered one has missed an override of the other, the cap from the home's present disk is the later.
3. If neither is from that disk, the tighter stands, so that neither confirmed cap is exceeded.

An abandonment after an override yields to a follower whose version is from before that override.

**What was considered.** Letting the tighter cap always win would undo every later raise, with right clocks too. One-way ages from a replica have no upper bound, so a delayed greeting could reorder the caps of a single box.

**The cost.** About 30 bytes in each greeting, and 25 more for each run that a replica remembers. In the third case a later, looser cap now loses even if the clocks were right.

**What is left.** That third case, and two boxes with wrong clocks whose replicas have restarted. Both are expected failures.

**The tests.** `Overriding` in `verify/ledger` failed in 35 of 100 stories before the fix. The model has no clocks of neighbours, so those are only in `tests/protocol/ledger/test_order_of_caps.py`. The abandonment is in `test_spare_boxes.py`.
