# A resumed download can still be spliced

**Open.**

**How it showed.** Two tests against [the last fix](bug-a-resumed-download-is-spliced.md) each got a 206 with the rest of another rendition.

- VLC holds a part of a live segment. A second player on the same screen name fetches 18 more, the segment leaves the window, and VLC resumes.
- A player fetches `low1.ts`. While the timestamps cannot be read it begins `high1.ts`, which goes out as it is. It resumes when they can be read again, and gets the rest of `low1.ts`.

**Cause.** The origin remembers only 16 names, and takes any other for a file that went out as it is. And it notes such a file only if it has chosen under that very name before.

**Fix.** None has been tried. Sending every resumed segment whole to a player for which the origin chooses would end both, and would cost those bytes.

**Tests.** `test_a_download_that_has_left_the_live_window_is_not_spliced_after_a_second_player_has_gone_on` and
`test_a_resumed_download_is_not_spliced_because_it_began_while_the_timestamps_could_not_be_read` in `tests/video/test_right_bytes.py` are expected to fail.
