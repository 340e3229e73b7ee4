# One booking request took 1.7 GB

**Found by** a tester of the stated limits.

**How it showed.** It asked for 16,384 seats on 4,951 links with a pool.

**The cause.** A list had one entry for each seat, for each link on each way.

**The fix.** Households are counted by their cost. The tester's request now leaves the relay at 43 MB.

**The test.** `test_the_memory_for_a_booking_does_not_grow_with_its_seats` in `tests/daemon/test_judged_bookings.py`.
