# Wrong bytes were served as a segment

**Found by** the survey of `60a44b9`.

**How it showed.** With status 200, viewers got a playlist or a whole file after a redirect, a range that its file ended within, a multipart answer,
or an `mdat` box with a wrong size.

**Cause.** Redirects were passed on whichever file had moved, lengths were not checked, and two forms of a box's size were not known.

**Fix.** Only a redirect of the file that was asked for is passed on. A range must have its length, and a multipart answer is refused. Both forms of
size are edited rightly. The first attempt also refused ranges that a server sends without a `Content-Length`.

**Cost.** These cases are errors now.

**Tests.** The tests of redirects, ranges and boxes in `tests/video/test_right_bytes.py`.
