# `why` vouched for hours in which the relay was off

**Found by** a tester of the operator's tools, at `7ae0cc0f`. The clock had stepped by 3 h after boot.

**Cause.** Setbacks were timed by the wall clock.

**Fix.** They are timed by the monotonic one.

**Test.** `tests/daemon/test_complaints.py`.
