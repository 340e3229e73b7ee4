# Some players got the wrong language

**Found by** a tester of the clients and connectors.

**How it showed.** A source listed German, and then English as the default. VLC, mpv and ffmpeg played German through the origin.

**Cause.** The origin dropped `DEFAULT`, and made the first sound the default in the playlists that it writes.

**Fix.** The default comes first, and in DASH that is the sound whose role is `main`. One that is in the picture's own segments is listed with no URL.
The first fix listed no other sound beside such a one, and a tester of it could then no longer choose German.

**Test.** `test_the_sources_default_language_stays_the_default`, in `tests/video/test_manifests.py`.
