# A follower of an unknown name waits for ten minutes

**Found by** a tester of the fix for [a missed start that needed a version](a-missed-start-needed-a-version.md), whose cost this is.

**How it showed.** After a power cut with all disks intact, one neighbour of three stayed off. A follower with no version asked during the recovery for a stream that had been refused before the cut.
Every such follower of that name then got 503 for the minute that was watched, while a plain `GET` of the stream said 404. It ended when the neighbour came back.

**The cause.** The missing neighbour may have the only copy of that stream's start, so the home holds the name until it is back, or for ten minutes.

**It is open.** No fix has been tried. Answering 404 at once is what made the follower of a confirmed start give up.

**The test.** The last case of `test_a_follower_of_an_unknown_name_is_told_so_once_its_home_has_recovered` is an expected failure.
