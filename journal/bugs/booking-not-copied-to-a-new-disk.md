# A booking was lost with one of two disks

**Found by** a tester of the operator's tools.

**How it showed.** After the second disk was added or replaced, and the first was then lost, the streams survived and the booking did not.

**The cause.** A start never copied `bookings.json` to the other disk.

**The fix.** Bookings are rows of the store. See [the design](../bookings-in-the-store.md).

**The test.** `test_a_booking_outlasts_the_loss_of_each_disk_in_turn` in `tests/daemon/test_saved_bookings.py`.
