# An H.264 ladder was dropped if a dearer HEVC set came first

**Found by** a tester of the fix for [a second camera](a-second-camera-with-no-label.md), which caused it.

**How it showed.** A film had one large picture in HEVC, and then a ladder in H.264. The origin's HLS listed only the HEVC, and a link that fitted the film got 503.

**Cause.** The lowest rendition had to be the first set's, so all that was cheaper in another codec was left out.

**Fix.** Among sets with the main one's labels, the origin chooses in the codec that has the smallest picture, and in H.264 if they tie. It does not go by rates, since [a refresh may change their order](a-live-channel-changed-its-set.md).

**Cost.** A second camera with no label, in another codec, takes the first one's place if it wins by that rule. That is much rarer than a film in two codecs, and a `Role` or a `Viewpoint` on its set settles it.
A film with the same sizes in HEVC and H.264 has H.264's base layer, which may be the larger.

**Test.** `test_a_player_is_offered_another_codec_and_the_lowest_rendition_is_the_smallest_picture_or_else_h264` in `tests/video/test_manifests.py`. The last case of `test_nor_does_a_second_camera_that_is_packed_just_as_renditions_usually_are` shows the cost.
