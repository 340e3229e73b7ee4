# An outage of the server or the path lifted an operator's cap

**Found by** a tester of the origin. The server behind the origin was down for 25 s, or the path for 60 s. The player went on afterwards, with no cap.

**Cause.** A household that fetched nothing for 15 s had left. Failed requests did not count, and after a break TCP stays silent for about as long again.

**Fix.** Nobody's silence counts while the server answers nobody, for up to ten minutes. After a stall, it does not count for as long as the stall lasted, up to TCP's two minutes.

**Cost.** A viewer who leaves during an outage keeps its airtime that much longer.

**Test.** `tests/video/test_kept_places.py`.
