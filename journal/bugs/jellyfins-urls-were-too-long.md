# With Jellyfin's long queries, no steered player played

**Found by** a tester of the clients, on real processes.

**How it showed.** A segment's URL had 4,915 bytes, which the origin refused. Films of over 143 minutes got 502.

**Cause.** A mark repeated the queries of the title and the header. A playlist could have 4 MB.

**Fix.** A mark refers to the parameters that its segment already has. A playlist may have 8 MB.

**Test.** `tests/video/test_large_libraries.py`.
