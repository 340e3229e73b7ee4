# The packager took the first sound track, and not the default

**Found by** a tester of the clients and connectors.

**How it showed.** A Matroska film whose second sound track is the default became a title with the first.

**Cause.** The packager always mapped the first.

**Fix.** It takes the track that the file marks as the default, as players do, and the first if none is marked.

**Test.** `test_the_title_has_the_sources_default_sound` in `tests/video/test_encode.py`.
