# ffmpeg bypasses a village if it opens a channel's DASH manifest at the town

**Found by** a tester of the origin, on real processes. It is open.

**How it showed.** Six households with ffmpeg opened a channel's `.mpd` at the town. The town had six streams and the village none, so each viewer got 150 kbps. With the `.m3u8`, one stream gave each about 680 kbps.

**Cause.** It is not traced. ffmpeg probably resolves segments against the URL that it was given, and not the one that it was redirected to.

**What was tried.** Nothing yet, and no test shows it.
