# A dead relay on a roof left its households a third of their speed

**Found by** a tester of the gate, with real packets.

**How it showed.** For 40 s after the relay was killed, they had 6.5 Mbps of 20.8.

**Cause.** Its unanswered probes counted as a long wait and a fade, which raised the price until the neighbour was forgotten.

**Fix.** A link to a relay that has answered no note for 3 s has no figure, and so neither a price nor a load. The gate then learns it from pings, as it does any link beyond the relays.

**Test.** `radio/pricing/test_exchange.py::test_a_relay_that_has_died_makes_neither_its_own_households_pay_nor_its_neighbours`.
