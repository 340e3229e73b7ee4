# A tiny base layer crashed the next relay

**Found by** the survey of `60a44b9`.

**How it showed.** A stream with a base layer of `5e-324` kbps was admitted. When its home died, the next relay crashed, if their link was over twice as slow on the way back.

**The cause.** That relay keeps a seat for the link behind it, scaled by the link's two capacities. The product rounded to 0, which is not a ladder.

**The fix.** Such a seat is at least 1 kbps.

**The test.** `tests/protocol/test_tiny_base_layers.py`.
