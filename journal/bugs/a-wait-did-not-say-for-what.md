# A request that waited did not say for what

**Found by** a review of the ledger's waits.

**How it showed.** A 503 had no cause, so a sender could not tell a dead replica from a full disk without the relay's status.

**The cause.** The answer had no place for it.

**The fix.** `waits_for` names the absent relays, and the home itself if its disk cannot be written. It is a new field and not a new cause, since an older client cannot decode a cause that it does not know.

**The tests.** The last in `tests/protocol/ledger/test_waits_that_end.py`. Every story of the ledger's model now ends by repeating its open requests with every relay up, and each must get a final answer.
