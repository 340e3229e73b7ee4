# A circuit was put on the sector of a circuit inside its prefix

**Found by** a tester of operators' files, with real packets.

**How it showed.** A school had a /28, and a circuit on another sector had its first address. The school got 4.8 Mbps of its 40.

**Cause.** The way was found from the prefix's first address, which was the other circuit's.

**Fix.** The address that is routed and probed skips other households' longer prefixes. The school gets 40.0 Mbps.

**Test.** `gate/test_roster.py::test_a_household_is_not_placed_by_an_address_that_another_has_within_its_prefix`.
