# A broken body filled a server's memory

**Found by** a second reader of the fix for [the read-only token](read-only-token-stops-a-relay.md).

**How it showed.** A holder of the read-only token sent 2,000 one-byte chunks and then a bad one, on 20 connections a second. In 5 s the relay had 400 to 490 MB, twice its service's limit.
It then stood still for 2.2 s, and all its 300 streams stalled. Anybody could do the same to the origin and the map.

**Cause.** aiohttp reads a body that the handler has ignored. After a bad chunk it parses again at each read, and keeps each exception: 3.5 MB for a request of 12 kB.

**Fix.** A guest's connection ends after a request with a body or an `Upgrade`, and the body is never passed on. A public server hangs up on a request with `Transfer-Encoding`. The relay then stays at 59 MB.

**Cost.** The origin and the map take no chunked request. No player sends one.

**Also tried,** for 5 s each beside 300 streams: floods of connections, malformed heads, 3,000 headers, long queries, `Expect`, health checks, and a reader's pipelined listings, metrics and `why`. No stream stalled, and starts took up to 3.7 s.

**A third reader** got round the fix with an unknown `Expect`, which aiohttp refuses before any middleware runs, and whose body it then reads: 3.7 MB for 12 kB, and 15 MB for 240 kB.
A public server now looks for the header in the bytes that arrive. A chunked request through the documented nginx is still answered.

**Test.** `tests/test_serving_broken_bodies.py`.
