# Stamped events had no heartbeat, and the OpenAPI document lacked two things

**Found by** a tester of the clients, on real processes.

**How it showed.** With `?stamps=true`, only `id:` lines came between grants. `/openapi.json` had no `waited_s`, and no 409 for a cap.

**Cause.** The stamp made the event seem not to be empty. The table of routes omitted the other two.

**Fix.** The stamp is put before the finished event, and the table has both.

**Test.** `tests/daemon/test_api_description.py`, which also compares the document's parameters with the manual's.
