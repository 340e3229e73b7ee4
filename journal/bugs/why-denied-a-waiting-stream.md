# `why` denied a stream that waited for a replica

**Found by** a tester of the operator's tools, at `7ae0cc0f`. It said that the household had no stream and no stall.

**Cause.** It took a partial listing for a complete one.

**Fix.** It says that the relay is waiting, and denies nothing.

**Test.** `tests/daemon/test_complaints.py`.
