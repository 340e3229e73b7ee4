# A booking and a start that did not fit together were both confirmed

**Found by** a tester of the operator's tools.

**How it showed.** Sent one just after the other, in either order, both got 200, and the stream was preempted.

**The cause.** The streams reached the bookings, and the room reached the relay, only with the radio's next survey, about 0.1 s later.

**The fix.** The streams are counted, and the relay gets a survey with the room, in one turn of the event loop.

**The test.** `test_of_a_start_and_a_booking_that_do_not_fit_together_exactly_one_is_confirmed_however_they_meet` in `tests/daemon/test_judged_bookings.py`.
