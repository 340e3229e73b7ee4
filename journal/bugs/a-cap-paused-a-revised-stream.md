# A cap stalled a stream that was being revised

**Found by** a tester of the ledger, on real processes.

**How it showed.** With no fault, a cap between the new and the old base layer arrived before a revision's answer. The stream stalled for a round trip, with the cause `restarted`.

**The cause.** The ledger judged the cap against the new ladder, and the session applied it to the old one, on which it left no layer.

**The fix.** A cap is written only if it leaves a layer of every ladder that the stream may be sending. Otherwise it waits until the revision is committed and the stream has switched.

**The tests.** The first in `tests/protocol/test_caps_and_revisions.py`, and its storms. `verify/ledger/revisings.py` checks every cap that is written.
