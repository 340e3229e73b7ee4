# Subtitles kept a playlist past GStreamer's timeout

**Found by** a tester of the fix for [a film with many subtitles](many-subtitles-were-left-out.md), which caused it.

**How it showed.** A film had 20 languages, and its server took 1.7 s for each answer. The master playlist took 17 s, and GStreamer gave up after 15 s.

**Cause.** The 9 s for subtitles began only after six other answers of the server.

**Fix.** They count from the player's request, though subtitles always get 3 s. The playlist now takes 13 s.

**Cost.** Behind so slow a server, fewer languages are listed: 6 of those 20.

**Test.** `test_subtitles_from_a_slow_server_do_not_keep_a_playlist_past_gstreamers_patience` in `tests/video/test_right_bytes.py`.
