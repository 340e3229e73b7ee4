# A booking that came back evicted streams

**Found by** the developer of the store, by reading.

**How it showed.** A booking ended by a clock that was ahead, a stream took its room, and the clock was corrected. A restored backup could bring a cancelled booking back in the same way.

**The cause.** Room was kept for every booking that had not ended by the present clock.

**The fix.** The store records that a booking has given up its room. It gets it back only once the streams leave it free.

**The test.** `test_a_booking_that_is_coming_again_by_the_clock_waits_for_the_room_that_a_stream_has` and the next test in `tests/daemon/test_saved_bookings.py`.
