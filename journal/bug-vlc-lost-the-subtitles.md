# VLC lost an HLS film's subtitles

**Found by** a tester of the clients and connectors.

**How it showed.** On a film's ordinary URL, VLC showed subtitles from nginx, and none through the origin.

**Cause.** For a player that it chooses for, the origin writes its own playlist, which listed only picture and sound.

**Fix.** That playlist lists the subtitles too, with their names, languages and flags. They go by the origin's own names for tracks, so a village can serve them from its cache. The server-chosen URL has none, as before.

**Test.** `test_a_player_that_is_given_one_track_keeps_the_films_subtitles` in `tests/video/test_right_bytes.py`.
