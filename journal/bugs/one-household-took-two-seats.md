# One household took two seats

**Found by** a tester of the operator's tools, and one of the stated limits.

**How it showed.** It asked from two addresses, and another household got no seat.

**The cause.** Seats were counted by address.

**The fix.** They are counted by household, as the gate finds it.

**The test.** `test_a_seat_belongs_to_a_household_which_keeps_it_through_a_restart` in `tests/daemon/test_saved_bookings.py`.
