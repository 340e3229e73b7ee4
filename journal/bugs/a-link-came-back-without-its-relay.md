# A link that came back without its relay renewed a seat

**Found by** chaos run 50019888.

**How it showed.** After a partition and several crashes, a start was refused although base layers loaded its groups to 74%. It had waited for two seats to expire, and they outlasted its wait by a second.

**Cause.** A seat beyond a break lasts for 10.5 s from the break. The relay before the break died during the partition. When the link came back, that relay was given the usual time to answer, and counted as alive meanwhile.
So every later hop was told that the break had ended, and counted 10.5 s afresh from its next timeout, 2 s after the first.

**Fix.** A break upstream ends only when the previous hop has been heard (`Wiring.is_joined_upstream`).

**Tests.** `test_nor_does_a_link_that_comes_back_without_the_relay_at_its_far_end` in `tests/protocol/test_seats.py`, and `test_a_start_that_fits_is_not_refused_for_a_seat_that_is_about_to_expire`, which replays the run.

**Cost.** After an outage, the hops beyond it hear of its end one hop's delay later.
