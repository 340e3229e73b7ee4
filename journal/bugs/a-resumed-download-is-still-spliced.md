# A resumed download could still be spliced

This describes release 1.1. [The mechanism has since been replaced](../swapping-only-verified-segments.md), and its tests with it.

**Found by** a tester of [the first fix](a-resumed-download-is-spliced.md).

**How it showed.** Tests against [the first fix](a-resumed-download-is-spliced.md) each got a 206 with the rest of another rendition.

- VLC holds a part of a live segment. A second player on the same screen name fetches 18 more, the segment leaves the window, and VLC resumes.
- A player fetches `low1.ts`. While the timestamps cannot be read it begins `high1.ts`, which goes out as it is. It resumes when they can be read again, and gets the rest of `low1.ts`.
- The origin restarts, or forgets the screen or the segment. A second player fetches the segment before the first asks for its rest.

**Cause.** The origin took its record of what it had sent for a complete one, and any name that was not in it for a file that had gone out as it is.

**Fix.** `viewers/resumes.py` knows where its record is incomplete: for the numbers that it has dropped, for 30 s after the origin's start or the loss of a screen, and once a picture has gone out unchosen.
Whether a file's name can have been chosen under is now read from the title, and not remembered.
Sending every resumed segment whole would be plainer, but the tests of GStreamer's outages need the rest of a segment.

**Cost.** More resumed segments are sent whole. The fix assumes that a player whose connection is cut asks for the rest within 30 s of the origin's return. HTTP gives no way to check the bytes of a player that sends no `If-Range`.

**Tests.** The tests of a resumed download in `tests/video/test_right_bytes.py`.
