# Pings on a second network stalled every stream of a cable for ten minutes

**Found by** a tester of routed meshes, on real routers with babeld.

**How it showed.** A computer pinged a radio's management address for 5 s, through a macvlan on the mesh interface. Every stream there stalled as `unshaped` for 600 s.

**The cause.** A child interface's packets reach its parent's queue without meeting the parent's rules. Any 8 kbps of such packets counted as flow offloading.

**The fix.** Only a flow that the rules have classed before counts, and a suspicion lasts 7 s. See [a-stall-needs-evidence.md](../a-stall-needs-evidence.md).

**The test.** `test_a_second_network_on_the_cable_is_not_taken_for_offloading`.
