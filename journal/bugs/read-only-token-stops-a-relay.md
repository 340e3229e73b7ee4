# The read-only token could kill or stall a relay

**Found by** the survey of `60a44b9`.

**How it showed.** 250 connections with unfinished headers took a relay to 513 MB, and 4,000 that asked for `/metrics` stalled its stream.

**Cause.** The token made a connection fully trusted, with no limit on their number, their headers or the time that they took.

**Fix** (`serving.py`). Such a connection is a guest. There are at most 32, and each may send 48 KiB. That alone was not enough: 32 guests could still ask for 32 costly listings in one
turn of the loop, send thousands of requests in one packet, or leave 32 long answers unread. So a guest's requests are now parsed one by one, all guests together get a fifth of the loop's time, and
those with the most unread are closed beyond 8 MB.

**Cost.** Readers get at most 500 answers a second, and fewer from a busy relay. A flood from one reader delays the others.

**Tests.** `tests/daemon/test_strangers.py`, and the tests of guests in `tests/test_serving_under_load.py`.

A second reader tried fifteen kinds of flood beside 300 streams. One, [a broken body](a-broken-body-fills-the-memory.md), still stopped the relay, and is mended.
