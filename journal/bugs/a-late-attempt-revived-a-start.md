# A late attempt brought back a start that was never committed

**Found by** a reviewer of the gaps.

**How it showed.** The power failed while a numbered start was being saved, and only one neighbour had it. That one came back late. A late copy of the first attempt then ran the stream, although its number was spent. No disk was lost.

**The cause.** The home looked for a missed start before it looked at the request's number.

**The fix.** It checks the number first. A sender that is still there takes the new number and gets its stream back, for one more round trip.

**Test.** `test_a_late_attempt_does_not_bring_back_a_start_that_was_never_committed`, in `tests/protocol/ledger/test_gaps.py`.
