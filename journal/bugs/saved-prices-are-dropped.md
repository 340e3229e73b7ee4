# Saved prices were dropped before they could be used

**Found by** the survey of `60a44b9`.

**How it showed.** After a power cut, a relay whose neighbours booted 10 s later began from prices of zero, and erased its saved ones. A small price beside a large one was never saved.

**The cause.** Saved prices lasted for 10 s from the relay's start, and were written only when their sum moved. The audit looked only at the sum, at the moment of loading.

**The fix.** A saved price waits until one of the relay's links in its group is in use, and lasts for that link's first 10 s of use. Prices are written when any one moves by 30%. A first patch counted the 10 s from a channel's first group.
It lost nine tenths of the price when the late relay was further down the path, or was one neighbour of two.

The audit now judges each channel, relays that wait for their first neighbour, and restarts after short runs. The emulator still records only the sum.

**The cost.** A link that is first used hours after a restart begins from an old price, which takes some seconds to fall. Writes are still at least 5 s apart.

**The tests.** The last three in `tests/protocol/test_prices.py`.

Another reader tried a second power cut, or a pause of every relay, 1 to 20 s after the first restart, in three layouts. In all 54 runs the streams resumed at 0.8 to 1.13 times the old price.
