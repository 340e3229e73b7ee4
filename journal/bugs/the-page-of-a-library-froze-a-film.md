# Opening the page of a large library froze the household's film

**Found by** a tester of the clients, on real processes.

**How it showed.** With 200 films, each listing cost 9 s of processor time, which the household's segments then waited for.

**Cause.** The origin listed every segment of a film to learn that it was not live.

**Fix.** It reads that from the manifest.

**Test.** `tests/video/test_large_libraries.py`.
