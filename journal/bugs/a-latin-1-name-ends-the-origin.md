# A Latin-1 name ended the origin

**Found by** the survey of `60a44b9`.

**How it showed.** One title in a folder whose name is not UTF-8 ended the origin as it started. Deep XML, `//[` and a length of `nan` gave a 500.

**Cause.** Names were encoded as UTF-8, and three kinds of error passed the parsers' boundary.

**Fix.** Names are quoted as bytes, and those errors become a 502 with a reason.

**Cost.** None.

**Tests.** The tests of names that are not UTF-8 and of damaged manifests in `tests/video/test_streams.py`.
