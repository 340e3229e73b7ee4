# A title got the measured ladder of another in its folder

**Found by** a tester of the origin. A light title beside a packaged film was booked with the film's base layer. A heavier one was refused.

**Cause.** The origin applied `ladder.json` to every manifest in its folder.

**Fix.** In a folder that has the packager's `manifest.mpd`, the file covers only that and the packager's `master.m3u8`. Elsewhere it still covers every title, so that a renamed manifest or a ladder written by hand keeps working.

**Test.** `test_a_title_is_not_booked_with_the_measured_ladder_of_another_in_its_folder` in `tests/video/test_samples.py`.
