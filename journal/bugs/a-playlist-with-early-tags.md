# A live playlist with tags before its first segment got 502

**Found by** a tester of the fix that reads only a playlist's new lines, which caused half of it.

**How it showed.** With `#EXT-X-BITRATE` or `#EXT-X-PART` before the first `#EXTINF`, every update of a live playlist was called damaged.

**Cause.** The parser makes a segment of such tags although no URL follows them, and we read its duration. The text before the first segment, which is now parsed alone, ends that way. So does a playlist for low latency.

**Fix.** A segment with no URL is left out.

**Test.** `test_a_playlist_with_tags_before_each_segment_is_read_on`, in `tests/video/test_growing_playlists.py`.
