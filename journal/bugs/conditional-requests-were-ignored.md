# The origin ignored If-Match and If-None-Match

**Found by** a tester of the origin. `If-Match` with any tag got 200.

**Cause.** Only `If-Range` was read.

**Fix.** The origin gives out no validators, so only `*` matches, as RFC 9110 says.

**Test.** `tests/video/test_right_bytes.py`.
