# A swap can repeat or skip 80 ms of sound

**Found by** a tester of the clients, on real processes.

**How it showed.** With a Baseline lowest rendition, a High one, and the sound in the same segments, each swap repeated or skipped four frames of sound.

**Cause.** B-frames move the packager's cut in the sound, and the origin reads only the picture's.

**Fix.** None yet. To refuse every swap between shifted renditions would leave VLC and ffmpeg with no adaptation at all on such titles, which is worse for their viewers.

**Test.** `tests/video/test_muxed_sound.py` expects it.
