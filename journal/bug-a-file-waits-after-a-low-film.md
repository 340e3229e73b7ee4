# A plain file waits for 15 s after a film of a low rate

**Found by** a tester of the fixes for the origin.

**How it showed.** On an idle mesh, one player opened a plain file, then a film whose ladder ends at about 500 kbps, and then the file again. It was told `preempted`, and got no byte for 15 s.

**The likely cause.** A plain file has no manifest to open, so the origin does not take the player to have left the film until `idle_s` has passed. Meanwhile the household's stream has the film's ladder, which has no room for the file's base layer of 500 kbps too.

**It is open.** No fix has been tried.

**The test.** The last case of `test_a_player_that_goes_back_from_a_film_to_a_plain_file_is_not_held` is an expected failure.
