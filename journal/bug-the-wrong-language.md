# Some players got the wrong language

**Found by** a tester of the clients and connectors.

**How it showed.** A source listed German, and then English as the default. VLC, mpv and ffmpeg played German through the origin.

**Cause.** The origin dropped `DEFAULT`, and made the first sound the default in the playlists that it writes.

**Fix.** The default comes first. If it is in the picture's own segments, those playlists list no other sound.

**Test.** `test_the_sources_default_language_stays_the_default`, in `tests/video/test_manifests.py`.
