# A late relay counted its own wait in a ping's round trip

**Found by** the long run of households, on overloaded cores. A relay that ran 1 to 6 s late learned about 1 Mbps for a tail of 20.

**Cause,** by reading. A ping's time was taken before its route was looked up in the kernel, and a busy relay can wait there. That this explains the run is not shown.

**Fix.** The time is taken just before the ping is sent, and for each echo as it is read. It costs nothing.

**Test.** The last in `tests/radio/linux/plain/test_scout.py`.
