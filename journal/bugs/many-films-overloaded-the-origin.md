# A hundred different films overloaded the origin

**Found by** a tester of the clients, on real processes.

**How it showed.** With 120 steered viewers of 120 long films, a segment cost 72 to 128 ms in place of 4.

**Cause.** The parsed manifests did not fit their caches, so nearly every lookup missed.

**Fix.** The caches grow with the number of streams, up to four times. That moves the limit and does not remove it. To remove it, a film's segments must be worked out one at a time.

**Test.** `tests/video/test_large_libraries.py`.
