# A change of rendition skipped or repeated seconds

**Found by** the survey of `60a44b9`.

**How it showed.** With other packagers' titles the picture jumped, or ffmpeg lost the sound when the renditions had stereo and 5.1. A spliced live
channel gave VLC a 501.

**Cause.** The origin compared only two segments' lengths, and neither the numbering nor the sound. A track's playlist had no fallback.

**Fix.** It compares every cut, the first numbers and the sound's configuration. Live DASH renditions must give a number the same time. Live HLS
playlists do not tell, so the origin compares the timestamps of the newest segments. A spliced channel is redirected to its own playlist. The first
attempt missed live numbering, and a last segment that stands for several.

**Cost.** More titles get 501 on the server-chosen URL. Live HLS takes two short reads for each segment. If its timestamps cannot be read, only the
lowest rendition is served on that URL.

**Tests.** The tests of renditions that do not line up in `tests/video/test_right_bytes.py`.

A second reader closed the case of live HLS whose timestamps cannot be read. Renditions that were numbered one apart passed for alike, and the viewer saw a segment twice.
Now no rendition stands in without timestamps (`test_a_live_hls_rendition_whose_timestamps_cannot_be_read_does_not_stand_in_for_the_lowest`).

A third reader played live channels from ffmpeg's HLS muxer, in MPEG-TS and MP4 and with no dates, since those of `make players` never need their timestamps read.
VLC, GStreamer, mpv and ffplay came through every trouble. But a timestamp that could not be read for a moment could [splice a resumed download](a-resumed-download-is-spliced.md).
