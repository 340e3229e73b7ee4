# A film with SD and HD in two sets was refused, or froze

**Found by** a tester of the fix for [another picture that passed for a rendition](bug-another-picture-passed-for-a-rendition.md).

**How it showed.** On a link of 2 Mbps, a DASH film with its HD AdaptationSet first was refused with 503, although its SD renditions fit. With the SD set first, mpv picked the HD set and played 17 s of film in 75 s.

**Cause.** That fix took renditions from the first set alone. Letting the ladder reach the other set helped only on an idle mesh.

**Fix.** A set with the main one's labels gives renditions again if it has another codec, or only larger pictures, or several pictures that are all smaller. So does any such set if the main one has a single rendition.

**What cannot be told.** A later set with no label and one small picture may be a signer's or the film's lowest rendition. It is left out, since a wrong picture is worse than a higher base layer. A second camera with no label, in other sizes or another codec, passes for renditions. A `Role`, a `Viewpoint` or the property `adaptation-set-switching` settles either case.

**Test.** `test_sets_that_split_one_picture_by_size_or_codec_all_give_renditions` in `tests/video/test_manifests.py`.

**Expected to fail,** for what is still open: `test_a_second_camera_with_no_label_gives_no_renditions` and `test_a_later_set_with_only_the_films_smallest_picture_gives_a_rendition`.
