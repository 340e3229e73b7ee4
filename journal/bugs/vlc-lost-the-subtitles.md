# VLC lost an HLS film's subtitles

**Found by** a tester of the clients and connectors.

**How it showed.** On a film's ordinary URL, VLC showed subtitles from nginx, and none through the origin.

**Cause.** For a player that it chooses for, the origin writes its own playlist, which listed only picture and sound.

**Fix.** That playlist lists the subtitles too, with their names, languages and flags. They go by the origin's own names for tracks, so a village can serve them from its cache. The server-chosen URL has none, as before.

**Test.** `test_a_player_that_is_given_one_track_keeps_the_films_subtitles` in `tests/video/test_right_bytes.py`.

**A tester of this fix** found that GStreamer then played nothing if the subtitles could not be served, and ffmpeg nothing if they were in MP4. Only WebVTT that the origin can serve is now listed, and `.webvtt` files are served (the test after that one).
So such players still lose subtitles in MP4, or on another server.
