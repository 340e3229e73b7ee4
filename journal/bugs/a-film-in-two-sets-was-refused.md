# A film with SD and HD in two sets was refused, or froze

**Found by** a tester of the fix for [another picture that passed for a rendition](another-picture-passed-for-a-rendition.md).

**How it showed.** On a link of 2 Mbps, a DASH film with its HD AdaptationSet first was refused with 503, although its SD renditions fit. With the SD set first, mpv picked the HD set and played 17 s of film in 75 s.

**Cause.** That fix took renditions from the first set alone. Letting the ladder reach the other set helped only on an idle mesh.

**Fix.** A set with the main one's labels gives renditions again if it has another codec, or only larger pictures, or several pictures that are all smaller. So does any such set if the main one has a single rendition.

**Undone in part.** That rule [showed a second camera in place of the first](a-second-camera-with-no-label.md), which is worse, and the two manifests are the same. Sets that differ in size now need the property `adaptation-set-switching`.
mpv no longer freezes, since it is not shown the other set. A film with its HD set first, and without that property, is refused on a slow link again.

**Test.** `test_sets_that_split_one_picture_by_size_or_codec_all_give_renditions` in `tests/video/test_manifests.py` is expected to fail.
