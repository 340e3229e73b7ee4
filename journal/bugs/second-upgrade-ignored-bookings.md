# A second upgrade ignored the bookings made in between

**Found by** a tester of the store.

**How it showed.** After a return to 4.0.0 and another upgrade, `bookings.json` was renamed unread.

**The cause.** The store recorded only that a file had been moved.

**The fix.** It records that file's count of changes and its names. A later file is taken in. One that is not later, and has unknown names, is reported.

**The test.** `test_changes_that_were_made_after_a_return_to_release_4_0_are_taken_in_or_named` in `tests/daemon/test_saved_bookings.py`.
