# A half-copied film became half a title

**Found by** a tester of the clients and connectors.

**How it showed.** A film of 12 s that was cut to half its bytes gave a title of 5.9 s, with success and no warning.

**Cause.** ffmpeg only logs that its input ends too soon.

**Fix.** The packager looks for that in the log, and makes no title. A transport stream states no length, so a cut one cannot be told from a short one.

**Test.** `test_a_half_copied_film_makes_no_title`, in `tests/video/test_encode.py`.

A tester of this fix found that [half an AVI or FLV file still passed](half-an-avi-became-a-title.md).
