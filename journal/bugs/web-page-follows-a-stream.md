# A web page could follow a stream

**Found by** the survey of `60a44b9`.

**How it showed.** A page in a browser on a relay with no token followed a stream's grants, which keeps the stream alive and lets the page give a false version.

**Cause.** Only WebSockets were checked for a page's `Origin`.

**Fix** (`daemon/api.py`). Without a token, a request to follow is refused if it has `Origin`, or a `Sec-Fetch-Site` other than `none`. A browser too old to send either with an image is not caught.

**Test.** `test_a_web_page_cannot_follow_a_stream_on_loopback` in `tests/daemon/test_strangers.py`.
