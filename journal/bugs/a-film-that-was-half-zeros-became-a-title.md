# A film whose file was half zeros became half a title

This describes release 1.1. [The mechanism has since been replaced](../swapping-only-verified-segments.md), and its tests with it.

**Found by** a tester of `airfare ladder`.

**How it showed.** Some copies give a file its full size first. With its second half still zeros, a film of 12 s became a title of 6 s, with success, from MP4, Matroska, WebM and AVI.

**Cause.** [The earlier check](half-a-film-became-a-title.md) noticed only a file that is too short.

**Fix.** A film is refused if its picture ends over 1 s early and the file ends in zeros, or if over 1 s of picture is missing anywhere and ffmpeg has met zeros in place of a frame.
Neither sign would do alone: a picture may end before its sound, and a whole file may be padded.

**Cost.** A damaged film with such a hole is refused too.

**What failed.** A tester found that the first version refused a whole film with a last slide, if its file ended in padding or in uncompressed silence. Now the file must also list pictures that were not decoded, or both its tracks must end early (`test_so_does_one_whose_uncompressed_sound_ends_in_silence`).

**What is left.** ffmpeg names zeros only in Matroska, WebM, and H.264 or HEVC in MP4. In another format, a hole in the middle passes for a dropout, and the picture stands still there. `test_an_avi_with_a_hole_in_the_middle_makes_no_title` is expected to fail.

**Transport streams.** A `.ts` file states no length, so at first one whose second half was zeros still packed as a short film. Now it is refused if its size is a whole number of packets (of 188, 192 or 204 bytes), and it ends in more zeros than a recorder's last block could hold.
Taken for padding are 64 kB, a tenth of the file up to 8 MB, and any block of a round number of bytes or packets (a product of 2, 3, 5 and 7) that divides the file's size.
That costs a whole recording with yet more zeros after it, if its size is a whole number of packets: it has the same bytes as a half-copied one, and is refused. `ffmpeg -i padded.ts -map 0 -ignore_unknown -c copy whole.ts` drops the zeros. Write an `.m2ts` file as `.m2ts`, or it can lose its sound.
The tests are `test_a_transport_stream_whose_second_half_is_zeros_makes_no_title` and those after it.

A half-copied `.ts` file still passes if it is simply shorter, if its zeros could be padding, or if the original begins or ends in the middle of a packet. It then has the same bytes as a recording that was stopped there, so no check can refuse one and take the other. `test_a_transport_stream_that_is_cut_to_half_its_size_makes_no_title` is expected to fail.

**Tests.** `test_a_half_copied_film_makes_no_title_although_its_file_has_its_full_size` and `test_a_whole_film_that_is_padded_with_zeros_makes_a_title` in `tests/video/test_encode.py`.

A tester found that this refused short recordings whose blocks are as many packets as fit in a power of two bytes. Those now count as round (`test_nor_is_a_short_one_whose_blocks_are_the_packets_that_fit_a_buffer`).
The same tester found that the first advice for dropping the zeros could lose the sound, or fail.
