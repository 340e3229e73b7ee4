# A power cut just after a restore lost the whole store

**Found by** a tester of the operator's tools.

**How it showed.** A store was restored with `tar`, a start was confirmed, and the power was cut within 10 s. The database was then empty.

**The cause.** A start synced the write-ahead log, but not the restored database under it.

**The fix.** Opening a store syncs both files, and the folder that holds the store's own.

**The test.** `test_a_restored_database_is_synced_before_anything_is_confirmed_on_it` in `tests/daemon/test_power_cut.py`.
