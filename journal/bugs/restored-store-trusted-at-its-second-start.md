# A restored store was trusted at its second start

**Found by** the developer of the store, from a test of restored bookings.

**How it showed.** A lone gateway was restored from a backup, and rightly waited for `--trust-disk`. After one more restart it ran a stream that had been stopped, and gave 404 for one that had been confirmed.

**The cause.** The ledger dropped the restored disk's trace only in memory, but saved its new label. The next start found the old trace, which says that the disk has had every stream.

**The fix.** The emptied trace is saved in the same transaction as the label.

**The test.** `test_a_lone_gateways_backup_undoes_no_stop_and_denies_no_stream_at_any_restart` in `tests/daemon/test_restored_relay.py`.
