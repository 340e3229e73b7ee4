# One flipped bit changed a booking, and beat the good copy

**Found by** a tester of the operator's tools.

**How it showed.** A rate of 2.5 Mbps silently became 3.5.

**The cause.** The file had no checksum, and the first of two copies with one count won.

**The fix.** Bookings are rows of the store. See [the design](../bookings-in-the-store.md). Its rows have checksums. Two old files with one count that differ are not migrated until the operator deletes one.

**The test.** `test_a_booking_outlasts_the_loss_of_each_disk_in_turn` in `tests/daemon/test_saved_bookings.py`.
