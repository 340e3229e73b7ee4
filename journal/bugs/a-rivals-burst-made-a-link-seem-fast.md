# A rival's burst made a link seem several times as fast as it was

**Found by** a developer, reading the code after the test of a first flood had failed on busy cores.

**How it showed.** `test_the_first_flood_from_a_radio_that_claims_too_much_costs_no_base_packet` now and then lost a run of consecutive base packets, under pauses or on busy cores.

**The cause.** When a probe waits, a link's speed is taken as what it has sent, divided by the airtime that its rivals have left. A stream's sender that catches up after a pause fills the air for a moment, and also causes that wait. The divisor then fell from 0.4 to 0.1, and the fence let the flood send three times what had been shown to fit. This is by reading and by the model, since the failed run kept no trace.

**The fix.** The divisor is never less than the airtime that the link's own fence allows. So the end of a try never raises the rate.

**The test.** `test_a_rivals_burst_that_ends_a_try_does_not_let_the_link_send_more_than_it_has_shown`.
