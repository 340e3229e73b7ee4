# Playlists that differ only in their query shared a bitrate

**Found by** a tester of the origin, by reading. A channel of 3,200 kbps was booked as its neighbour of 400.

**Cause.** Samples were kept by path, so that signed URLs would share one.

**Fix.** They are kept by the playlist's path and the title's query. The playlist's own query does not count, because some servers sign it anew at each reading.

**Cost.** Each viewer with a signed URL of its own costs the server six more requests for each sampled playlist, and again every 20 s if that is live.

**Test.** `tests/video/test_samples.py`.
