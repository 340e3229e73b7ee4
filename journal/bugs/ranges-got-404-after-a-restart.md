# A film's byte ranges got 404 after the origin's restart

**Found by** a tester of the clients and connectors. It first showed in a random run with `kill -9`.

**How it showed.** In front of a server, a restarted origin answered 404 to every byte range of a film, once a player had asked for its picture and sound at the same moment. That lasted until the film was opened again.

**Cause.** Each of the two requests made a viewer with a stand-in title, which is named after a media file. [The check against spliced resumes](a-resume-is-spliced-across-titles.md) then tried to read that file as a manifest.

**Fix.** The second request uses the first one's viewer, and a title with no renditions is never read for that check.

**Test.** `test_a_restarted_origin_goes_on_serving_the_ranges_of_a_film_that_it_does_not_know` in `tests/video/test_right_bytes.py`.
