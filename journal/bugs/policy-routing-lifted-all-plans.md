# Policy routing turned all plans off

**Found by** a tester of the gate, with real packets.

**How it showed.** With `ip rule add iif wan lookup 42`, a plan of 3 Mbps got 48.

**Cause.** The gate asked the kernel for the route of its own packets, and shaped nobody whose route it had not found.

**Fix.** It asks first for a packet that is forwarded from the internet. If no question finds the route, as with a firewall's mark, traffic on a mesh interface is proof enough. Such a household is not probed, since the probes would go elsewhere. See [the design](../a-plan-needs-only-the-file.md).

**Test.** `gate/test_roster.py`, the random routes.
