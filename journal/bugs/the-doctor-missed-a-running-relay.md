# `doctor` called a running relay stopped

**Found by** a tester of the operator's tools, at `7ae0cc0f`. `api.port` had been edited, which needs a restart.

**Cause.** It asked only at the new address.

**Fix.** It also looks at the store's lock.

**Test.** `tests/daemon/test_complaints.py`.
