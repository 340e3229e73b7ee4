# A stream that was admitted beyond its share was evicted

**Found by** a tester of the fix for [a start that waited beside an idle unheard relay](a-start-waited-beside-an-idle-unheard-relay.md), which caused it.

**How it showed.** Two relays lost each other's datagrams. After 40 s, one admitted a start of 80% on the other's word. The other then restarted, while the first or the way round was off for 6 s. It admitted a start of 40%, which evicted the stream.

**Cause.** It knew of the 80% only from inquiries and testimonies, which are not saved. Its disk said 0, so it left only a share.

**Fix.** That part of the earlier fix is undone, with its back-off and its field in an echo. A start keeps to its share however long the silence lasts. Saving usages was weighed, and not built.

**Cost.** Beside a live neighbour that only others hear, a start that needs more than its share waits until the loss ends.

**Test.** `test_a_stream_that_started_in_a_long_silence_is_not_evicted_after_a_power_cut` in `tests/protocol/test_unheard_neighbours.py`.
