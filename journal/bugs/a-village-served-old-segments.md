# A village served old segments under names that came round again

**Found by** a tester of the clients, on real processes.

**How it showed.** With ffmpeg's `-segment_wrap 15`, 15 of 37 segments had the bytes of 30 s before.

**Cause.** The cache knew a file by its broadcast and its name.

**Fix.** It also knows it by its number in the playlist.

**Test.** `test_a_village_serves_each_segment_of_a_packager_that_goes_round_a_few_names`.
