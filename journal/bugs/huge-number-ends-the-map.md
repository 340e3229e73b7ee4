# A huge number in a summary ended the map

**Found by** the survey of `60a44b9`.

**How it showed.** A summary with a number of 400 digits raised `OverflowError` in the map's sampler.

**Cause.** The summary's rates had no bounds.

**Fix** (`model/summary.py`). They have, so such a summary counts as unreadable.

**Test.** `tests/map/test_lying_relays.py`.
