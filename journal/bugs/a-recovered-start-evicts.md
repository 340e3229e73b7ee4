# A recovered stream that nobody followed evicted another

**Found by** a second reader of the fix for [forgotten seats](forgotten-seats.md).

**How it showed.** A home was away for 30 s, and another stream was admitted into the air of one of its streams, whose sender had gone. The recovered stream waited for air, as it may for 300 s.
When the other's relays restarted, it took their seat, and the other was preempted for good.

**Cause.** Recovered streams need not leave [what a restarted relay owes](forgotten-seats.md), since after a power cut it is owed to them.

**Fix.** Every recovered stream that nobody follows leaves what is owed, as a start does, and its seats pay none of it. That is a new field of its terms, which release 1.0.0 skips.
A first fix did so only once the stream had met a refusal. It still evicted if the other's relays restarted before that.

**Cost.** Little, now that [a debt ends when its streams are back](debts-kept-starts-waiting.md). If a relay upstream stays down, such a stream can stay stalled for 12 s in fairly full air.

**Test.** `test_a_recovered_start_whose_sender_has_gone_does_not_evict_a_stream_whose_guard_was_away`.
