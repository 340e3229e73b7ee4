# One player's refused title ended another's film

**Found by** a tester of the origin, at `7ae0cc0f`. Two unnamed players in one home; the second opened a title that did not fit.

**Cause.** The first was taken to have left, so the stream was stopped for one with the heavier base layer. Its refusal then stood for the whole household.

**Fix.** When the first comes back, the origin asks at once for its lighter ladder, with the old rank.

**Cost.** The first player is held for up to two starts.

**Test.** `tests/video/test_true_bookings.py`.
