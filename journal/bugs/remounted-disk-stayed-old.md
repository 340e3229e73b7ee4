# A disk that was mounted again under an idle relay stayed old

**Found by** the developer of the store, with real file systems.

**How it showed.** While a disk was unmounted, its copy was made anew in the folder beneath, which was on a third disk. Mounted again, the disk hid that copy, and was repaired only at the next change.

**The cause.** Only a write compared the open files with those in the folder.

**The fix.** A relay with two disks compares them every second.

**The test.** `test_a_disk_that_is_replaced_under_an_idle_relay_is_repaired_at_once` in `tests/daemon/test_saved_bookings.py`.
