# A village played the earlier broadcast

**Found by** the survey of `60a44b9`.

**How it showed.** After the packager restarted, the village served the old broadcast's segments and headers for up to 120 s.

**Cause.** Its cache was keyed by a segment's number or a file's name, and a packager uses both again.

**Fix.** Every key has the broadcast in it (`sources/broadcasts.py`). A DASH manifest says when its broadcast began. In HLS a playlist must carry on
from the one before, and soon enough that no new broadcast can have counted as far. The first attempt added the listed name to the key, which did
nothing for headers or for names that are used again.

**Cost.** When it is not sure, the village fetches the files again.

**Tests.** The tests of the broadcast before in `tests/video/test_villagers.py`.

A second reader found that the old broadcast's length was taken from its last number, which is too long for a packager that counts from 1,000. It is now counted from the
earliest segment that was seen. Restarts of a real ffmpeg, in MPEG-TS and MP4, while a villager watched and while the village was paused, gave no old segment.
