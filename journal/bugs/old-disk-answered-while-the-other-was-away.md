# An old disk answered while the later one was away

**Found by** a tester of the store.

**How it showed.** The first disk was restored, and the second was not mounted. Old bookings were listed. After a restore from an image, a stopped stream ran too.

**The cause.** The relay now starts from one disk, and the bookings did not heed that it was a restored copy.

**The fix.** Such a relay answers 503 for its bookings. An image stays open: it is the same, bit for bit, as a good disk beside a failed one, whose streams must resume. It is no worse than on one disk, where the manual says to delete `stamp-*` after restoring an image.

**The test.** `test_a_restored_disk_lists_no_booking_while_the_other_is_away` in `tests/daemon/test_saved_bookings.py`. The image has an expected failure in `tests/daemon/test_disk_pairs.py`.
