# VLC starts late with many subtitles behind a slow server

**Found by** a tester of the fix for [a film that waited for its subtitles](bug-a-film-waited-for-its-subtitles.md).

**How it showed.** An HLS film had 30 languages, and its server took 0.6 s for each answer. VLC showed no picture within 130 s. Straight from the server it took 61 s, and through an origin that listed no subtitles, 31 s. mpv, ffmpeg and GStreamer play it.

**Cause.** Before its first picture, VLC fetches a playlist and two segments of each language, in turn. For each of those the origin reads the manifests again, since it trusts them for only 0.25 s.

**Still open.** No fix was tried, for lack of time. Trusting a finished film's manifests for longer would help, but a film that is replaced must still be noticed.

**Test.** `test_a_subtitle_segment_costs_a_slow_server_one_answer` in `tests/video/test_right_bytes.py` is expected to fail.
