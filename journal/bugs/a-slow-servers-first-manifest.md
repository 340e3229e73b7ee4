# Behind a slow server the first manifest took twice as long

**Found by** a tester of the fixes for [open GOPs](open-gops-were-garbled.md) and [nominal durations](nominal-durations-hid-other-cuts.md), which caused it.

**How it showed.** At 0.6 s an answer, VLC's manifest took 4.8 s in place of 2.4 s.

**Cause.** The new checks read one thing after another, and read headers again that had gone stale meanwhile.

**Fix.** Two renditions are read together, and the check for open GOPs uses the headers that are at hand.

**Cost.** The manifest takes 2.4 s again. A segment of a film with no timeline still takes 5.3 s there, and took 4.7 s before its cuts were checked.

**Test.** `test_a_slow_server_is_asked_for_two_renditions_at_once` in `tests/video/test_open_gops.py`.
