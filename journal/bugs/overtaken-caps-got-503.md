# A cap that another had overtaken got 503

**Found by** a reviewer of the fix for [late caps](late-caps.md).

**How it showed.** Three clients capped one stream at a healthy home, and the one whose connection was kept alive got 503 again and again. Its retry of an older cap could then undo the newer one.

**The cause.** A request with no number waits until its sender's machine has acknowledged the answer's first byte, which takes 40 ms on a connection that is kept alive. The API kept its own order of those requests,
and gave up any that another request for that stream had passed meanwhile. It could not say `ok`, because it did not know when the other was saved.

**The fix.** The API's own order is gone. It asks the home for a number when the request arrives, waits for the acknowledgement, and then sends the request under that number. Whatever the sender asks after giving a request up
gets a later number, and the home orders these requests as it does the library's. Such a start is marked `may_be_older`, because a number used to imply that its sender had said how long it had waited.

**The cost.** A cap with no number that repeats the present cap takes a commit, so it gets 503 while nothing can be saved.

**The tests.** `test_clients_that_cap_at_once_are_all_answered` and the two tests before it, in `tests/daemon/test_arrivals.py`.
