# VLC starts late with many subtitles behind a slow server

This describes release 1.1. [The mechanism has since been replaced](../swapping-only-verified-segments.md), and its tests with it.

**Found by** a tester of the fix for [a film that waited for its subtitles](a-film-waited-for-its-subtitles.md).

**How it showed.** An HLS film had 30 languages, and its server took 0.6 s for each answer. VLC showed no picture within 130 s. Straight from the server it took 61 s, and through an origin that listed no subtitles, 31 s. mpv, ffmpeg and GStreamer play it.

**Cause.** Before its first picture, VLC fetches a playlist and two segments of each language, in turn. For each of those the origin reads the manifests again, since it trusts them for only 0.25 s.

**Fix, in part.** The origin [no longer chooses under a file's own name](a-closed-range-was-spliced.md), so it has no need to read the manifests for a subtitle's segment. That costs the server one answer.

**Still open.** Each language's playlist still has the title's manifest read again, and VLC's start has not been timed since. It costs time, and gives no wrong bytes. Trusting a finished film's manifests for longer was not built, since a film that is replaced would be served by its old list of segments meanwhile.

**Test.** `test_a_subtitle_segment_costs_a_slow_server_one_answer` in `tests/video/test_right_bytes.py`. `test_what_vlc_fetches_of_each_language_costs_a_slow_server_one_answer[playlist]` shows the second reading, and is expected to fail. No test times VLC.
