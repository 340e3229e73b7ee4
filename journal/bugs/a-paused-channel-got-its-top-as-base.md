# A paused channel got its top variant as its base layer

**Found by** a tester of the origin. After a pause of 612 s, a player was booked at 3,250 kbps, where it had had 550.

**Cause.** The origin remembered a household's ladders by folder, and used that only for segments. A live player resumes with its playlist.

**Fix.** It also remembers them by each of the title's playlists.

**Test.** `tests/video/test_samples.py`.
