# A second camera with no label was shown in place of the first

This describes release 1.1. [The mechanism has since been replaced](../swapping-only-verified-segments.md), and its tests with it.

**Found by** a tester of the fix for [a film in two sets](a-film-in-two-sets-was-refused.md).

**How it showed.** A DASH title had a second camera in a set with no `Role` or `Viewpoint`. If that set had other sizes, a player that asked for the first camera got the second as a higher or lower rendition.
If it had another codec and the lowest rate, VLC, mpv, ffmpeg and the server-chosen URL were given only the second.

**Cause.** The origin guessed from sizes and codecs that such a set is more of one ladder. A film with SD and HD in two sets has just the same manifest, so no guess is right for both.

**Fix.** The origin no longer guesses from sizes. As DASH has it, another set stands in for the main one only if that names it in the property `adaptation-set-switching`.
A set in another codec is still offered to players that may lack the main one's codec, and the origin chooses only in one codec. That was always the main set's, until it turned out to [drop ordinary ladders](an-h264-ladder-was-dropped.md).
VLC, mpv and ffmpeg are not shown the other sets that have the main one's labels, since mpv would pick the largest, and freeze.

**Cost.** A film that is split by size without that property has only its main set's renditions, except in a browser's DASH player. With SD first, other players get no HD. With HD first, it is refused with 503 on a link that only SD would fit.
That undoes half of the earlier fix, since a wrong picture is worse. Its tests are now expected failures. Adding the property to the manifest gives the whole ladder back.

**Still open.** Two cases have the manifests that the commonest packagers write for one picture, so nothing in them tells a second camera apart.

- Each camera has a single rendition, in the same codec. By default ffmpeg gives every rendition its own set. Without that exception, such a film would have only its first rendition (the case `a set each` of `test_only_the_main_picture_of_a_dash_title_gives_its_renditions`).
- The second camera has another codec, and a player that chooses for itself picks that codec from the HLS that the origin makes. It could pick it from the DASH manifest too. If that camera has the smallest picture, or ties and is in H.264, the origin chooses it as well. Leaving the set out would leave no picture for a browser that lacks the first codec.

Only decoding could compare the pictures, and the origin has no decoder. A `Role` or a `Viewpoint` settles both.

**Tests.** `test_a_second_camera_with_no_label_is_not_shown_in_place_of_the_first` in `tests/video/test_layouts.py`, and `test_a_second_camera_with_no_label_gives_no_renditions` in `tests/video/test_manifests.py`. Those marked `CANNOT_BE_TOLD` there are expected to fail.
