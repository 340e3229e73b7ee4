# A resumed download was spliced from two renditions

**Found by** the survey of `60a44b9`.

**How it showed.** After the origin's restart, or after a second player in the house had fetched the same segment, a 206 gave the rest of another
rendition.

**Cause.** The origin kept only its latest choice for each segment, and nothing across a restart.

**Fix.** When it is not sure which rendition the player holds, it sends the whole segment with a 200.

**Cost.** That segment is sent again.

**Tests.** The tests of a resumed download in `tests/video/test_right_bytes.py`.

A third reader spliced one more way. When the origin could no longer tell a file's number, it sent the asked range of that file, although it had put another rendition
under its name. That happened when the segment had left a live window, and, since the check of timestamps became stricter, when one of them could not be read for a moment.
The origin now remembers the last 16 such names for each screen, and sends those whole. [Two more ways were found](a-resumed-download-is-still-spliced.md).
