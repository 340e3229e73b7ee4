# Saved prices never expired

**Found by** a tester, with real relays. [An earlier fix](saved-prices-are-dropped.md) had caused it.

**How it showed.** A relay's streams stopped while it was down, or its channel was changed. It reported their prices for good, even after more restarts. No grant was seen to be wrong.

**The cause.** A saved price waited for one of its links to be used again, with no limit.

**The fix.** The prices that still wait are forgotten ten minutes (`UNUSED_PRICE_S`) after the relay has heard every neighbour whose ledger it stores. Its disk names those even while they are off, which the radio cannot.

**The cost.** If a relay beyond its neighbours boots over ten minutes after them, the streams resume there from a price of zero, as they do at a relay that never restarted.

**What is left.** A neighbour that is gone for good, or was renamed, looks like one that has yet to boot, so the prices stay. A limit from the relay's own start would end that, but a relay would no longer resume from its prices however late its neighbours boot.

**The tests.** `test_a_saved_price_that_no_stream_comes_back_to_is_forgotten_on_the_disk_too` and the two after it, in `tests/protocol/test_prices.py`. One is an expected failure, for what is left.
