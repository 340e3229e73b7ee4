# A stated link had its whole rate for each router that led to it

**Found by** a tester of the gate, with real packets.

**How it showed.** Four bridged households got 157 Mbps on a sector of 40.

**Cause.** The tree was keyed by the whole way, so each next router, interface and version of IP had its own copy of the link.

**Fix.** A stated link has one place on each interface, and those places divide its rate. They now get 39.3 Mbps together. See [the design](../a-plan-needs-only-the-file.md).

**Test.** `gate/test_roster.py`, the random routes and the flapping route, and `gate/test_max_min.py::test_a_stated_link_that_several_interfaces_lead_to_has_one_rate`.
