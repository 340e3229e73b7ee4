# A film broke off when its manifest's signed URL expired

This describes release 1.1. [The mechanism has since been replaced](../swapping-only-verified-segments.md), and its tests with it.

**Found by** a tester of the clients, with ffmpeg and real relays.

**How it showed.** A server signed its manifest's URL for 8 s, and left the segments open. ffmpeg got all 750 frames from the server, and 200 to 250 through the origin, and exited 0.

**Cause.** For a player with one track, the origin reads the manifest again for each segment, under the first URL. It passed the server's 403 on.

**Fix.** If the server turns down a manifest whose URL has a query, a screen that has opened that very URL, with the same credentials, goes on with what was read last. The server still judges each playlist and segment.
The manifest itself cannot be opened again, and one that players refresh is never kept.

**Cost.** A server that revokes only the manifest's URL no longer ends a film that is playing, as it does not without the origin. That screen can also still fetch the playlists of its tracks, for as long as the origin remembers it.

**What failed.** The first version ignored credentials. A tester showed that a player at the same address with no password could then watch, if the server guarded only the manifest.

**Tests.** `tests/video/test_signed_manifests.py`.

**What is left.** An origin that restarts has forgotten the manifest, and cannot get it again (`test_it_plays_on_although_the_origin_has_forgotten_its_viewer`, an expected failure).
