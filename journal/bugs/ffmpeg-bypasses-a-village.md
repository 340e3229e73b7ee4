# ffmpeg bypasses a village if it opens a channel's DASH manifest at the town

This describes release 1.1. [The mechanism has since been replaced](../swapping-only-verified-segments.md), and its tests with it.

**Found by** a tester of the origin, on real processes. It is open.

**How it showed.** Six households with ffmpeg opened a channel's `.mpd` at the town. The town had six streams and the village none, so each viewer got 150 kbps. With the `.m3u8`, one stream gave each about 680 kbps.

**Cause.** ffmpeg resolves segments against the URL that it was given, and not the one that it was redirected to. A trace of versions 5.1 and 9.0 shows it: each takes the manifest from the village, and asks the town for the segments, which serves them.

**What was tried.** Nothing yet.

**Test.** `test_ffmpeg_takes_no_stream_of_its_own_from_the_town[town]`, which asks as ffmpeg does, is expected to fail.
