# A radio held the television for good

**Found by** a tester of the origin, at `7ae0cc0f`. On an idle mesh, a film beside a radio of 64 kbps never played.

**Cause.** The ladder for several screens ended at eight times the first screen's top layer.

**Fix.** It goes on to the sum of all screens' top layers.

**Test.** `tests/video/test_true_bookings.py`.
