# A circuit with a management address was not shaped

**Found by** a tester of operators' files, with real packets.

**How it showed.** A circuit also listed its radio's address on a management interface. With a plan of 10 Mbps it got 885.

**Cause.** The gate looked up the route of the lowest prefix only, and left the whole household alone when that did not lead into the mesh.

**Fix.** Every listed prefix is policed at its plan whatever its route, and a household is placed by the prefix that it uses. It now gets 10.0 Mbps. See [the design](../a-plan-needs-only-the-file.md).

**Test.** `gate/test_roster.py`, the random routes and `test_a_household_is_placed_by_the_prefix_that_it_uses`.
