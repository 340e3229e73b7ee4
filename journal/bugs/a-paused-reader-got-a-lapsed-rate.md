# A slow reader that was paused got a rate that had lapsed

**Found by** a tester of the clients.

**How it showed.** A program with one unread grant was paused for 6 s, while a relay on its path died. On waking, `send` handed it that rate, and `stalled` only at its next read.

**Cause.** An unread rate was dropped only if its successor was there already. After a pause, the reader can run before the feed has turned the silence into a stall.

**Fix.** Each unread grant notes how many pauses the process had had. A rate from before a later pause is dropped, since the feed always stalls after one.

**Test.** `test_a_rate_that_was_unread_when_its_reader_was_paused_is_not_handed_over` in `tests/client/test_sender.py`.
