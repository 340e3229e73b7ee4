# After a spare had served, a followed stream was ended as abandoned

**Found by** a tester of the core, on real processes.

**How it showed.** A gateway was cut off for longer than `abandon_after_s`, while the sender followed at a spare. When the links returned, the gateway ended the stream before its sender was back.

**The cause.** The daemon counted from the last time that it had seen a follower itself.

**The fix.** The time begins anew whenever the ledger finds that another box has served the stream.

**The tests.** `test_a_stream_that_another_box_has_served_gets_its_whole_time_again` in `tests/daemon/test_abandonment.py`.
