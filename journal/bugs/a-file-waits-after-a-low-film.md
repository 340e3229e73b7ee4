# A plain file waits for 15 s after a film of a low rate

**Found by** a tester of the fixes for the origin.

**How it showed.** On an idle mesh, one player opened a plain file, then a film whose ladder ends at about 500 kbps, and then the file again. It was told `preempted`, and got no byte for 15 s.

**Cause.** A plain file has no manifest to open, so the origin does not take the player to have left the film until `idle_s` has passed. Meanwhile the household's stream has the film's ladder, which has no room for the file's base layer of 500 kbps too.
A ladder for several screens has room, but a stream is replaced only once a minute, and the change to the film had just done that. A real second screen waited likewise.

**Fix.** A ladder that is too low for the screens' base layers is replaced at once, and at most every 10 s. Until the mesh has decided, the screen that waits is `starting`, and not `preempted`.
Serving the file as a part of the film was not chosen, since it would keep the file at the film's low rate for good.

**Cost.** A household can cause one more start every 10 s. If the path has no room for the two streams' base layers for that moment, the screen still waits until the film is taken to have been left.

**Tests.** `test_a_player_that_goes_back_from_a_film_to_a_plain_file_is_not_held` in `tests/video/test_viewers.py`, and the one after it.
