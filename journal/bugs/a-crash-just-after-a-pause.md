# A crash just after a pause was reported late

**Found by** a reader of the fix for [faults in a row](faults-in-a-row.md).

**How it showed.** One relay paused for 0.9 s, and another further on died as it resumed. The stream stalled up to 3.4 s after the pause had begun.

**Cause.** The last pulse set out during the pause, and passed the paused relay after it. Each relay had run when the pulse passed, but there was no moment at which all had.

**Fix.** A relay notes its last pause of over 180 ms. It dates a pulse that set out in that pause from the pause's start. A relay that runs late all the time does not, since its steps are no pauses.

**Cost.** On eight hops of 170 ms with 5% loss, one pause of 0.4, 0.6 or 0.8 s stalls the stream in 0, 2 and 15 runs of 80, against 0, 0 and 17.

**Test.** `test_a_pause_and_then_a_crash_stall_the_stream_within_3_s` in `tests/protocol/test_late_stalls.py`.
