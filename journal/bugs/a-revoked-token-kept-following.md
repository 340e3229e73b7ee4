# A revoked token kept following grants

**Found by** a tester of the operator's tools. An open WebSocket followed new streams after a reload had replaced its token.

**Cause.** Access was checked only when the connection opened.

**Fix.** It is checked again at the first heartbeat after each reload.

**Test.** `tests/daemon/test_revoking.py`.
