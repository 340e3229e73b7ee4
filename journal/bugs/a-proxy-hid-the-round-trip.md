# Behind nginx, distant viewers were served as near ones

**Found by** a tester of the clients, on real processes.

**How it showed.** At a round trip of 0.6 s, ffmpeg got 8 s of a channel in 40 s. An outage of 70 s also lost a download.

**Cause.** The origin measured its connection to the proxy. The recipe left nginx's `send_timeout` at 60 s.

**Fix.** The recipe passes nginx's own round trip, and waits ten minutes. I first took an unknown round trip for a long one, but that gave near viewers endless files, which have been tried only on long paths.

**Test.** `tests/video/test_large_libraries.py`. The timeout has only the tester's script, which takes five minutes.
