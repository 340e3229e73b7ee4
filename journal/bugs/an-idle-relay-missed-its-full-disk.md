# An idle relay on a full disk reported that it was healthy

**Found by** a tester, on real processes.

**How it showed.** `/healthz` said 200 until the first start had failed.

**The cause.** Only a failed write counted, and an idle relay makes none.

**The fix.** The status asks the filesystem whether it is read-only or has under 16 kB free. Periodic test writes were rejected, since they wear out cards.

**The cost.** One `statvfs` for each status. A relay that runs as root is unhealthy once only root's reserved blocks are left, although it can still write. A quota, or a card that has failed, still shows only at the next write.

**The test.** `test_an_idle_relay_is_unhealthy_for_as_long_as_its_disk_is_full` in `tests/daemon/test_main.py`.
