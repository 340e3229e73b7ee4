# A made-up mark opened a file outside every title

**Found by** a tester of the clients, on real processes.

**How it showed.** `/private/holiday.mp4?airfare-play=,/` gave that video.

**Cause.** The mark named the stand-in for unknown titles, whose folder is `/`, and a file below its title's folder was not checked.

**Fix.** Only a title with a manifest that lists renditions spares a file that check.

**Test.** `test_no_mark_opens_a_file_that_is_beside_or_below_no_manifest`.
