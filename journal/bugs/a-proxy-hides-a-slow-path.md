# Behind a proxy, an unmanaged viewer can be sent too high a rendition

**Found by** a tester of the clients, on real processes.

**How it showed.** On a path of 1,200 kbps, 5 of 21 segments were at 2,500.

**Cause.** The origin times its connection to the proxy, whose buffers take a whole segment.

**Fix.** None yet. The pause before the next request does not tell a slow path from a full buffer. `--unmanaged-kbps` avoids it.

**Test.** `tests/video/test_unmanaged.py` expects it.
