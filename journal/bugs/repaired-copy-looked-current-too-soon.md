# An old or empty copy looked current before it was repaired

**Found by** the developer of the store, from the test of every pairing.

**How it showed.** After a start with one restored disk, that disk had the store's id and a fresh stamp, but its old rows. Had the other disk been lost before the first write, the old rows would have voted.
A restored pair in which one disk was read-only ended with two ids, and the relay then refused to start.

**The cause.** Opening a copy saved its id at once, and left its rows for the first write.

**The fix.** The rows are saved in the transaction that opens the copy. A store that takes a new id records its former id and count.

**The test.** `test_a_start_repairs_a_copy_without_waiting_for_a_change` and `test_a_restored_pair_stays_one_store_if_only_one_disk_takes_its_new_id` in `tests/daemon/test_disk_pairs.py`.
