# A hung disk raised no alert

**Found by** a tester of the operator's tools, reading the alerts.

**How it showed.** `/healthz` reported a disk that hangs, but no metric did.

**Cause.** `DiskFailing` counted refused writes, and a write that hangs is never refused.

**Fix.** The metric `airfare_disk_failing` is the status's field of that name, and the alert reads it too.

**Test.** `test_a_disk_that_hangs_gives_no_ok_and_holds_up_no_cut` in `tests/daemon/test_main.py` checks the metric.
