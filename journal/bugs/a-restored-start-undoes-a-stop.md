# A start that was brought back undid its own stop or cap

**Found by:** not recorded.

**How it showed.** Two old disks outvoted two absent neighbours. One of those had a start, and the other had its stop or its cap as well. Both came back. When a sender then followed the stream, it ran, uncapped, for good.

**The cause.** The home collected the missed starts of all returning copies. A stop took nothing out of the collection, and the copy that came last won.

**The fix.** Only the newest returning copy counts.

**The cost.** None. Until the neighbour with the stop is back, the stream can still run, like any whose stop two old disks have outvoted.

**Test.** `test_a_start_returns_as_the_newest_of_two_returning_disks_has_it`, in `tests/protocol/ledger/test_two_old_disks.py`.
