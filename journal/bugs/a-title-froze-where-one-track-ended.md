# A title froze where its sound or its picture ended

**Found by** a tester of `airfare ladder`.

**How it showed.** A film of 200 s had only 20 s of sound. hls.js, dash.js and Shaka froze at 20 s for good. With only 20 s of picture, they ended or froze there, and the rest of the sound was lost.

**Cause.** A browser plays only while it has both tracks. The packager filled gaps in the sound, but not the end of either track.

**Fix.** Silence follows the sound until the picture ends. If the sound goes on for over 1 s after the picture, the last picture is held. All three players now play on.

**Cost.** The sound is decoded once more, to find its length. If the picture must be held, the lowest rendition is encoded twice.

**What failed.** Measuring the picture before B-frames had been ruled out for a film with stills. Its length was then wrong, and the title 5 s too long.

**Test.** `test_both_tracks_last_to_the_films_end_although_one_ends_early` in `tests/video/test_encode.py`.
