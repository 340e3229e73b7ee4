# A confirmed cap gave way to a later revision

**Found by** a review of the known issues.

**How it showed.** Every disk that had a cap came back old, and a base layer above that cap was then confirmed. When the sender showed its receipt, the cap was ignored.

**The cause.** If a merge puts the cap below the base layer, the pair that was written last applies. That is right for a cap that never had its answer, but a receipt proves that this one was committed.

**The fix.** A receipt whose cap is not in force makes its own cap and ladder the last pair. The revision gives way, since the home would have called it `invalid`.

**What is left.** A cap that returns with a disk, and with no receipt, [still gives way](../waiting-in-place-of-the-ledgers-limits.md). That is an expected failure.

**The tests.** `test_a_confirmed_cap_that_returns_overrules_a_higher_base_layer` in `tests/protocol/test_caps_and_revisions.py`, and `Outliving` in the model, whose judge no longer lets a receipt's cap yield.
