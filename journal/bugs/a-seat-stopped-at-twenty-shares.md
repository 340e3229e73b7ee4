# A booked seat got too little on a crowded sector

**Found by** a tester of the stated limits, with real packets.

**How it showed.** A booking of 8 Mbps on a sector of 20, beside 60 players, got 5.2.

**Cause.** A seat's weight had the same limit as a minimum's, of 20 shares.

**Fix.** It has no such limit. The viewer gets 8.2 Mbps.

**Test.** `gate/test_max_min.py::test_seats_and_calls_that_fit_together_both_come_before_downloads`.
