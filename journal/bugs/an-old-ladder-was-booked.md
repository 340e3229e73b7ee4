# A home booked a title's old ladder after its bitrates had changed

This describes release 1.1. A viewer now bids again whenever a rate has changed by a tenth.

**Found by** a tester of the clients, with mpv and real relays.

**How it showed.** A film was packed again at higher rates. A home that had opened it within ten minutes got a new stream with the old ladder, and the 30 s film took 46 s.

**Cause.** A viewer's bid was made anew only if the number of renditions had changed.

**Fix.** It is also made anew if the rates have changed, and that viewer is not watching.

**Test.** `test_a_title_that_was_packed_again_is_booked_with_its_new_ladder`, in `tests/video/test_changed_bitrates.py`.

**What is left.** A viewer who keeps watching keeps the old ladder (`test_so_it_is_for_a_viewer_who_keeps_watching`, an expected failure). That has not been tried, since the rates of some live channels wobble, and each new ladder takes a new stream.
