# A backup with failed writes beat the good disk

**Found by** the developer of the store, from a run of a tester's load in which a gateway stopped taking changes.

**How it showed.** While one disk was full, the other's count rose with each failed write. A backup of it, once restored, was taken for the later copy. The streams then waited for `--trust-disk`, and changes that the good disk had confirmed since could be overwritten. The load's own run did not repeat, so this cause was found by reading, and shown by the test.

**The cause.** Copies were ranked by their counts alone.

**The fix.** Each write also records the last confirmed count. A copy that is not restored wins over one that is, if it has every write which that one knows to be confirmed.

**The test.** `test_a_backup_with_writes_that_were_never_confirmed_does_not_beat_the_good_copy` in `tests/daemon/test_disk_pairs.py`.
