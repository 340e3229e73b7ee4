# A dead relay's claim for a stream that had ended stood for good

**Found by** `airfare chaos`, with seed 61200883.

**How it showed.** A stream ended just as its next hop died. Its airtime and its seat stayed in the steward's books for ten minutes, to the end of the run, and held another stream at its base layer. Such a seat also keeps out starts that fit.

**The cause.** A steward checks only on the guards of busy links, because a guard reports its receiver's failure. A guard that has closed the link's last flow no longer watches the receiver. So nobody missed the dead relay, and it never withdrew its claim.
The check that rebuilds the books did not see it either, since it left out every claim of a relay that was not running.

**The fix.** The steward also calls each member that, at two checks in a row, has a claim which no lead lists. `verify/stale_books.py` now objects when a steward goes on believing a relay that is not running.

**The cost.** A call every 1.5 s to each relay beyond a break, for the 10 s that it keeps its seats.

**The test.** `test_a_stream_that_is_stopped_as_its_last_relay_dies_gives_its_airtime_back`, in `tests/protocol/zones/test_stale_facts.py`.
