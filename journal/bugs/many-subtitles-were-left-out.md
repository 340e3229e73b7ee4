# A film with many subtitles lost most of them

**Found by** a tester of the fix for [a film that waited for its subtitles](a-film-waited-for-its-subtitles.md).

**How it showed.** The first VLC to open a film of 2 h with 30 languages got none of them. Behind a server that allows 10 connections, each opening got 8 to 10.

**Cause.** The origin read all the playlists at once. The server refused most; or they were parsed side by side, and all ended after the bound of 3 s.

**Fix.** It reads six at a time, and gives up once none has come for 3 s, or after 9 s in all.

**Cost.** Behind a slow server, such a film's master playlist can take 9 s, where it took 3 s, and lacks the languages that are not read by then. Six playlists that stall hide those after them.

**Test.** `test_many_subtitles_are_all_listed_from_a_server_that_allows_ten_connections` in `tests/video/test_right_bytes.py`.
