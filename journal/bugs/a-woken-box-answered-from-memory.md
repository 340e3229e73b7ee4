# A box that woke after its spare had served answered from its old memory

**Found by** a tester of the core, on real processes.

**How it showed.** While a gateway hung, its spare confirmed a stop and a lower base layer. For a round trip after it woke, the gateway listed the stopped stream as `stalled`, and gave a final 422 to a valid cap.

**The cause.** The ledger assumed that its memory cannot be stale, so after a pause it answered before its neighbours had reported.

**The fix.** After a pause that makes it start afresh, a home holds its listing and every request but a follower's until its neighbours have reported, or for 3 s if none does.

**The tests.** The last in `tests/protocol/ledger/test_spare_boxes.py`.
