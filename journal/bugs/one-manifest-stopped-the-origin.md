# One manifest crashed the origin at every start

**Found by** a tester of the clients, on real processes.

**How it showed.** A live manifest had a period that started at `P56Y0M0DT0H0M0S`.

**Cause.** Years and months were not read, and that error was outside the guard for damaged manifests.

**Fix.** They are read, and the guard covers the whole method.

**Test.** `tests/video/test_large_libraries.py`.
