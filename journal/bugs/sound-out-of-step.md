# A title's sound was out of step with its picture

**Found by** a tester of the clients and connectors.

**How it showed.** `airfare ladder` ended with success, and the sound was 0.7 to 2 s out for the whole title. The sources were a recording that began between key frames, and a file that was trimmed with `-c copy`.

**Cause.** Picture and sound go through separate runs of ffmpeg, and each shifted its own first timestamp to 0.

**Fix.** The packager reads the time of the first picture and of the first sound, and cuts or pads the sound to begin with the picture.

**Cost.** Sound that comes before the first picture is dropped. Titles that were made from such sources must be made again.

**Test.** `test_sound_and_picture_stay_in_step_although_one_begins_later`, in `tests/video/test_encode.py`.

**A tester of this fix** found that it dropped a third of a recording whose size or channels change part-way, because ffmpeg then begins its filters again. The picture now has no such filter, and the sound is first made stereo in a file of its own
(`test_a_recording_whose_size_and_channels_change_keeps_all_of_its_picture_and_sound`).

The next tester found that a dropout of 2 s then put all later sound out of step, because a source whose tracks begin together had skipped that step. None skips it now (`test_the_sound_stays_in_step_after_a_dropout`). No tester has tried that last change.
