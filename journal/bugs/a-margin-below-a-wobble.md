# A link that wobbles is planned below its lowest capacity

**Found by** the check from outside.

**How it showed.** The outside check used to give the optimum a wobbling link's lowest capacity, less 2%. Against the lowest capacity itself, a steady state of `any-fault-wobbling` stayed at 92 to 93%.

**The cause.** A layer that would take 94.9% of the lowest capacity is dropped once the link is seen to wobble, and does not come back.

**It is open.** No fix has been tried. The margin keeps a wobble from causing cuts.

**The test.** `tests/protocol/test_optimum_on_a_wobble.py` is an expected failure.
