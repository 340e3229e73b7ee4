# A server's segment was paced as another title's

**Found by** a tester of the origin. A resumed film of 2,390 kbps ran at 500, as the talk in the same folder had.

**Cause.** Asking the server whose a segment is had been too slow, so the origin guessed from names.

**Fix.** It keeps the playlists that it has passed on, and looks there, or in the DASH manifest that it has. The guess from names is gone.

**Cost.** Up to 8 MB of memory, and no request.

**Test.** `tests/video/test_samples.py`.
