# A deep fade on a channel between relays was never followed

**Found by** a tester of the gate, with real packets.

**How it showed.** A minute after a fall from 20 to 5 Mbps, a call still waited 212 ms, and the weights 1 and 3 got equal rates.

**Cause.** A channel's target stops at 40% of its links' figures, since a wait under a lighter load may have another cause. And the gate learns nothing on a path that relays price.

**Fix.** After 3 s of waits over 150 ms at under half the airtime, the relay's quotes are no longer whole. The gate then learns the path from its probes, and undoes any cut that does not shorten the queue. The doubt ends when the channel carries 60% with a short wait, or after 120 s.

A lower floor for the target was rejected. It would starve households where the wait has another cause, and it rises by only 4% a second after the fade. This has not been tried on simulated 802.11.

**Test.** `gate/test_quotes.py::test_a_fade_that_is_too_deep_for_the_price_is_left_to_the_gates_probes_until_it_ends`.
