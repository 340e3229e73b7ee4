# A resume with a closed range got the rest of another rendition

This describes release 1.1. [The mechanism has since been replaced](../swapping-only-verified-segments.md), and its tests with it.

**Found by** a tester of [an earlier fix](a-resume-is-spliced-across-titles.md).

**How it showed.** A player asked an origin in front of a server for a rendition's file by its own name, and got another rendition's bytes. The origin restarted. The player asked for the rest with a range that has an end, and got a 206 from the file itself.

**Cause.** One URL had two meanings. An origin that knew the title chose a rendition under it, and one that did not know the title passed the file on. No rule on the range or the file could tell which the player held.

**Fix.** A file's own name now always gives its own bytes. The origin chooses only under URLs that it has written, which name their title: `?airfare-segment-of=` in DASH, and `track-auto` in HLS. Every player that is given one track has those.
A village sends a request for a higher rendition's own file to the town, since it would otherwise have to fetch every rendition for one viewer.

**Cost.** A player that opens one rendition's playlist directly, or that was given all the tracks, gets what it asks for, as from any server, and so may freeze in a fade. A player that got its DASH manifest from 1.0.0 keeps the lowest rendition until it opens the title again.
Release 1.0.0 did choose under a file's own name. So an unknown segment still goes whole for a range with no end, and a closed range can still be spliced across the upgrade itself. That request is just like one for a range that a playlist lists, and no stock player resumes so.
`test_a_download_that_is_resumed_with_a_closed_range_across_the_upgrade_is_not_spliced` is expected to fail.

**Tests.** `test_a_download_that_is_resumed_with_a_closed_range_after_a_restart_is_not_spliced` in `tests/video/test_right_bytes.py`, and `test_a_files_own_name_gives_its_own_bytes_and_a_higher_one_comes_from_the_town` in `tests/video/test_village.py`.
The first replaces an expected failure that demanded the whole file for any closed range, which breaks low-latency HLS. It checks the bytes that the player ends up with.
