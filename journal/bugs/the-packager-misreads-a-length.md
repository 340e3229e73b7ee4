# The packager misreads a film's length, or finds none

This describes release 1.1. [The mechanism has since been replaced](../swapping-only-verified-segments.md), and its tests with it.

**Found by** a tester of the clients, with `airfare ladder`. It is open, and no fix has been tried.

**How it showed.** A silent film had a tag that contained `Duration: 00:00:02`, and its title's sound track ended at 2 s. A WebM that was written live was refused, as having no known length.

**Cause.** `ffmpeg.probe` searches the whole of ffmpeg's log for the length, tags included, and measures nothing if the file states none.

**Tests.** `test_a_tag_is_not_taken_for_the_films_length` and `test_a_webm_that_states_no_length_is_read`, in `tests/video/test_encode.py`, are expected failures.
