# An idle home did not notice its pause

**Found by** a reviewer of awake time.

**How it showed.** A home with no streams was paused until just after a stop was due to be forgotten. It forgot the stop, and then read a retry that had been waiting in its socket, which ran the stream again.
Likewise after an abandonment, a retry that an idle home read late passed for a new start.

**The cause.** A relay notices a pause by waking late. An idle one had nothing to wake for.

**The fix.** A stop is forgotten at a second waking, 1.5 s after it is due, so that waiting input is read first. A home with unread neighbours wakes every second.

**The cost.** A stop is remembered for 601.5 s.

**Tests.** `test_nor_does_one_whose_idle_home_is_paused_until_just_after_the_stop_is_due_to_be_forgotten` and the test after it, in `tests/protocol/ledger/test_pauses.py`.
