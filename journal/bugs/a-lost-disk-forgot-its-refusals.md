# A refused start could run after a lost disk

**Found by** a tester of the senders.

**How it showed.** A start with no number was refused. Its home lost its disk, and a proxy that leaves no sign then delivered an earlier attempt, which ran.

**The cause.** The API redirects the starts of names that were refused lately, and only the home's own disk had those names.

**The fix.** A home that finds that it has had another disk treats every name as refused for ten minutes.

**The cost.** In those ten minutes, a start with no number gets a 307, which `curl` follows only with `-L`.

**What is left.** An image of the whole disk is not noticed. To redirect after every restart would break plain programs in plain use. To commit each refusal would keep a home that is cut off from refusing at all. Neither was built.

**The tests.** `tests/protocol/ledger/test_refused_retries.py`, and the one on a lost disk in `tests/daemon/test_proxies.py`.
