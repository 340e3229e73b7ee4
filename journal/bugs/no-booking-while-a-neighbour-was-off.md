# No booking was taken while a neighbour stayed off

**Found by** a tester of the store.

**How it showed.** After a power cut left one of three neighbours off, streams ran, and each booking got 503.

**The cause.** A booking waited for a complete listing, which needs every replica.

**The fix.** A disk that has had every stream waits only for as long as seats are owed, as a start does.

**The test.** `test_only_a_relay_that_has_lost_its_disk_keeps_bookings_waiting_for_a_dead_neighbour` in `tests/daemon/test_judged_bookings.py`.
