# A stream's dropped packets starved its sector

**Found by** a tester of the gate, with real packets.

**How it showed.** A sender of 18 Mbps was held to its grant of 2. On a sector of 20, two households got 0.9 each.

**Cause.** The gate's queue comes before the relay's, and was charged for packets that the relay then dropped.

**Fix.** The relay tells the gate each stream's limit. What exceeds that, after a burst of 2 s, passes the gate uncounted, as do thinned layers. A borrower's limit changes several times a second, so it is told only once the relay has seen that stream flooded, which takes 5 to 10 s.

**Test.** `gate/test_policing.py::test_a_link_is_not_charged_for_what_the_relay_will_drop_of_a_stream`.
