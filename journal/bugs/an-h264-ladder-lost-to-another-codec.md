# An H.264 ladder lost to a codec in which the origin cannot choose

**Found by** a tester of the fix for titles in two codecs, which caused it.

**How it showed.** A DASH title had H.264, and a second set that went one size lower, in WebM or in HEVC with open GOPs. The server-chosen URL gave 501, and ffmpeg took 26 s for a film of 16 s.

**Cause.** The origin chose in the codec with the smallest picture.

**Fix.** WebM comes last, and a ladder of H.264 loses only to a picture of under half the size.

**Cost.** Such a title's base layer is that of H.264, which is a little higher.

**Test.** A case of `test_a_player_is_offered_another_codec_and_the_lowest_rendition_is_the_smallest_picture_or_else_h264`.
