# The origin dropped a server's request for a password

**Found by** a tester of the clients, on real processes.

**How it showed.** Behind the origin, ffmpeg could not play from a server with HTTP Basic, although it had the right password. It sends that only when challenged.

**Cause.** The origin passed on the 401 without its `WWW-Authenticate`, and a 416 without its `Content-Range`.

**Fix.** Both are passed on. Basic comes first among several challenges, since a tester found that ffmpeg reads no further.
Digest cannot work: it signs one URL, and the origin asks the server for others.

**Test.** `test_a_servers_challenge_for_a_password_reaches_the_player`, in `tests/video/test_origin.py`.
