# A household could get twice its ceiling, or escape it

**Found by** a tester of routers.

**How it showed.** With a ceiling of 5 Mbps, a household got 10.1 through two interfaces, 10.1 from the internet and the mesh together, and 28.7 on the gateway's own LAN. An upload ceiling did not hold toward a household with a ceiling.

**The cause.** Only classes held ceilings. A class is on one mesh interface, a stream has its own, and a packet can be in only one.

**The fix.** `shaping/ceilings.py` gives each household one token bucket for each direction, at its class's rate. The three cases now get 5.2 to 5.3 Mbps.
It also holds a packet that the operator's firewall classes late, or in a queue whose handle is over `ff:`.

**The cost.** In those cases the excess is dropped and not queued, so a household's own connections share unevenly: two got 5.07 and 0.23 Mbps in one run. Each prefix takes one more element for each of its ceilings. With 10,000 households, a reload took 1.0 s against 0.6 s, in one run each on a busy machine.

**What is left.** A packet that has a firewall mark passes the bucket, since the mark names it.

**The tests.** `tests/gate/test_ceilings.py`.
