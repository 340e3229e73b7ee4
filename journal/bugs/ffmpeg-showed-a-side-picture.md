# ffmpeg showed a side picture in place of the film

This describes release 1.1. [The mechanism has since been replaced](../swapping-only-verified-segments.md), and its tests with it.

**Found by** a tester of the fix for [a film in two codecs](a-film-in-two-codecs-stayed-at-its-lowest.md), which made it more likely.

**How it showed.** With a labelled second picture of 180p, ffmpeg and mpv showed that and not the film. With a track for fast forward, they showed its 6 frames. Straight from the server they showed the film.

**Cause.** They pick the largest picture or the highest rate, whatever its label, and the origin lists only the film's lowest rendition for them.

**Fix.** When they are given one track, they are shown no other set of pictures. All four of the tester's titles now give the film's 240 frames. Stating a larger size for the one track was not tried, since ffmpeg takes the size from the frames.

**Cost.** In mpv and ffmpeg one can no longer switch to a signer's or another camera's picture. Other players keep those.

**Test.** `test_a_player_that_picks_the_largest_picture_is_shown_only_the_film` in `tests/video/test_other_sets.py`.
