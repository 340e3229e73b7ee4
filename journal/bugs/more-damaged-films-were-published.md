# Damaged films in more formats were published, and AV1 was refused

**Found by** a tester of the origin, at `7ae0cc0f`. Half a fragmented MP4 or WMV file, and an MPEG-TS file with a hole of 8%, gave a title.

**Cause.** They state no length that ffprobe shows, and only a hole of a tenth counted. AV1 failed because the bundled ffprobe cannot decode it.

**Fix.** `packager/damage.py` reads the sizes that MP4's boxes and ASF's header state, and finds runs of 8 kB of zeros. Padding may be 1% of a file, and 1 MB at most. The first frame is decoded by ffmpeg.

**Not covered.** Holes in WTV and MXF, of which ffprobe only warns.

**Test.** `tests/video/test_encode.py`.

**What a second tester found.** Padded fragmented MP4 and FLV files were refused, which is mended. MPEG-PS with packets of 16 kB and a constant bitrate is still refused if it has a black scene, with the command that mends it.
