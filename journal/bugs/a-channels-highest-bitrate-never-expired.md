# A channel's highest bitrate never expired

**Found by** a tester of the origin. A channel that had been lowered from 4,000 to 800 kbps stayed refused for as long as anybody kept asking.

**Cause.** Each sample renewed the time of the highest one.

**Fix.** Each measurement has its own time, and counts for ten minutes.

**Cost.** A lowered channel that states a false bitrate is still booked too high for up to ten minutes. The origin cannot tell it from a quiet scene.

**Test.** `tests/video/test_samples.py`.
