# A stranger could fill the log

**Found by** the survey of `60a44b9`.

**How it showed.** Each request with `Expect: \xff` wrote a traceback of 1.3 kB.

**Cause.** The log left out only two named kinds of the HTTP server's errors.

**Fix** (`daemon/logs.py`). It leaves out every traceback of that server which does not pass through our code.

**Test.** `test_a_stranger_cannot_write_tracebacks_to_the_log` in `tests/daemon/test_strangers.py`.
