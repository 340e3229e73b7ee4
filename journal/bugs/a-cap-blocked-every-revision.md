# A cap during a revision blocked all later revisions

**Found by** a tester of the ledger, on real processes.

**How it showed.** With no fault, a cap of 600 was saved while a base layer of 800 was being judged. That revision and every later one got 503.

**The cause.** The cap left the revision's trial no layer, so it closed its path and stayed undecided with no timer. Other revisions waited for its end.

**The fix.** A trial asks the ledger at every step whether it is still to be judged. A cap that rules it out ends it, and the revision gets `invalid`. While any cap is being saved, the trial keeps its reservation but takes no seat.

**The tests.** The second in `tests/protocol/test_caps_and_revisions.py`, and its storms.
