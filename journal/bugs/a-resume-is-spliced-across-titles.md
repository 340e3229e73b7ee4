# A resumed download was spliced when the origin took it for another title's

**Found by** a tester of [the second fix](a-resumed-download-is-still-spliced.md), on real origins.

**How it showed.** VLC held a part of a high rendition, and got a 206 with the rest of the low one. It took only a second player in the house that opened the same film by its other manifest.
In front of a server it also happened after the origin's restart: if segments ended in `.mp4`, if another film had been opened first, or if the range had an end.

**Cause.** The record of copies belongs to one title at one screen, and a segment's URL names no title. An origin that knew no title guessed from the suffix.

**Fix.** The rest is sent only if no other title of that screen can have had a choice made under the same name. A file that no known title lists is judged by its first bytes, and a segment goes whole.

**Cost.** More resumed segments go whole. A seek in an unlisted file costs the server one more request.

**What failed.** The first fix also sent the whole file for a range that has an end. The next tester showed that this broke encrypted films of one file, and others whose ranges the origin cannot list, with no fault at all.
A restarted origin gets the same request from a player that resumes and from one that plays a listed range, and the two need different answers. No stock player resumes that way, so such a range is served as it is.
No rule on the file can tell them apart, since low-latency HLS lists its parts as ranges of single segments. Since [a later fix](garbage-after-the-origin-forgot-a-player.md), the URLs in a manifest with one track name their title, and since [another](a-closed-range-was-spliced.md), a file's own name gives only its own bytes.
That tester also spliced a copy that had gone out before the title was known. Any such copy now counts as a doubt.

**Tests.** In `tests/video/test_right_bytes.py`: `test_a_resumed_download_is_not_spliced_because_a_second_player_came_by_the_films_other_manifest` and `test_a_restarted_origin_that_does_not_know_the_title_sends_a_resumed_segment_whole`.
