# A preempted stream was told `stalled`, with the cause `restarted`

**Found by** a tester of the sharing of airtime, on real processes.

**How it showed.** A stream's weight was revised 0.1 s into a fade that preempted it. Its sender had the false report for 2.1 s.

**The cause.** A stream with no layers switches to its new path at once. That path had not reported yet, and had the phase and cause with which every session begins.

**The fix.** The new session keeps the old one's phase and cause until its own path reports.

**The tests.** The third in `tests/protocol/test_caps_and_revisions.py`.
