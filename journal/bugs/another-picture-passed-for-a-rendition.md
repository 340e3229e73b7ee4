# Another picture passed for a rendition of the film

**Found by** a tester of the clients and connectors.

**How it showed.** For a DASH title with a track for fast forward, ffmpeg got 404 of the film's 500 frames, and the base layer was 100 kbps where the film needs 350. With a signer's picture in a second set, 100 frames were the signer's.

**Cause.** The origin took the Representations of every video AdaptationSet for renditions of one picture.

**Fix.** It leaves out sets for trick play, and takes the set whose role is `main`, or else the first. Other sets join that one if it names them as switchable, and in [two other cases](a-second-camera-with-no-label.md).

**What cannot be told.** Two pictures with one rendition each and no `Role` or `Viewpoint` have just the manifest of two renditions that ffmpeg has packed, and are taken for those.

**Cost.** A player that picks another picture gets it as it is, as from any server, and so may freeze in a fade.

**Test.** `test_only_the_main_picture_of_a_dash_title_gives_its_renditions` in `tests/video/test_manifests.py`.

**A tester of this fix** found that mpv picked a better picture in a second set, and was paced at the first set's top layer. The ladder now reaches such a picture too (the last test of that file).
