# Half an AVI, FLV or MXF file became half a title

**Found by** a tester of [the fix for MP4 and Matroska](half-a-film-became-a-title.md). The author of this fix found MXF by trying nine formats.

**How it showed.** `airfare ladder` ended with success, and made a title of the first half of the film.

**Cause.** For these formats ffmpeg logs only a damaged packet, as it does for a whole file that has one. For AVI it also shortens the duration to fit the file.

**Fix.** `packager/lengths.py` reads the size that the file states in its header, and the packager refuses a file that is shorter.

**What cannot be told.** MPEG transport and program streams, Ogg, and any file that was written to a pipe state no length. Half of one is a shorter recording, and makes a title.

**Cost.** A file whose header overstates its size is refused too. `ffmpeg -i OLD -c copy NEW` makes one that is accepted.

**Tests.** In `tests/video/test_encode.py`: `test_a_half_copied_avi_makes_no_title`, the last two cases of `test_a_half_copied_film_makes_no_title`, and `test_a_whole_film_is_not_taken_for_a_half_copied_one`.
