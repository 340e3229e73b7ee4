# A paused home was misreported

**Found by** a tester of the operator's tools. `why` gave a stall of 30 s as 1 s, and `doctor` blamed the token.

**Cause.** The stall was dated from the grant after the pause. `doctor` took a timeout for a bad answer.

**Fix.** A stall that follows a pause is dated from its beginning. A timeout has its own advice.

**Test.** `tests/daemon/test_complaints.py`.
