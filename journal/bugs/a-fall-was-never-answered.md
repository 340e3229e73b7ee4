# A guard held a stream at its base layer for good, awaiting an answer

**Found by** chaos (seed 48200472), and shown on real relays by a tester of the sharing of airtime.

**How it showed.** A hub was killed just after it had refused a start. A neighbour's idle link to it then faded, and a camera started there. It had 500 kbps for good, although 4,000 fitted.

**Cause.** The neighbour reported the link only because it held an orphan. The steward dropped its question about the fall, since that direction was not yet in its table, and the guard went on waiting.

**Fix.** A steward answers a guard's earlier question once the link comes into its table.

**Test.** `test_a_fall_that_was_reported_before_its_link_had_a_stream_is_answered` in `tests/protocol/zones/test_old_news.py`.
