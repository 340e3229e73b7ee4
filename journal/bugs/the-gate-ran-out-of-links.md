# A next router for each household left many with no plan

**Found by** a tester of the gate, with real packets.

**How it showed.** Among 3,000 such households, three of eight had no plan after two minutes.

**Cause.** Each household took three links, and `Tree.place` gave up silently at 6,143.

**Fix.** Stated links are no longer copied, so that tree has 36 links. Links that only the routes name may take only the numbers that stated links cannot need. Beyond that a household goes directly on its interface.

**Test.** `gate/test_roster.py::test_a_next_router_for_each_household_leaves_none_without_a_place`.
