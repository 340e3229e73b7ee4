# A booking overlooked a stream with no path and no stated link

**Found by** a tester of the store.

**How it showed.** Streams went on beyond a tower's relay, to addresses in no stated prefix. A booking during an outage did not count them.

**The cause.** Neither a next hop nor the address showed which link they would come back on.

**The fix.** Such a stream may come back on any link. A booking that does not fit beside it gets 503.

**The test.** `test_a_stream_with_no_path_and_no_stated_link_may_come_back_on_any` in `tests/daemon/test_judged_bookings.py`.
