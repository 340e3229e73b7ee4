# A stopped relay's figure was forgotten, and a link with none counted as fast

**Found by** a tester of the gate's fixes.

**How it showed.** With `ridge 3` in the capacity file and ridge's relay stopped, two streams to ridge's own address got 4,000 kbps each. A restart of the sending relay did the same for all behind ridge.
In a sector, a stopped router with a link of 5 Mbps was sent 21, a channel load of 4.5.

**Cause.** Which relay had which address was kept only in memory, only for routes with a gateway, and not for MAC addresses, by which fences count. A first hop with no figure counted as 10 Gbps.

**Fix.** Each interface saves its neighbours' IP and MAC addresses, and tails and fences both read the stopped relay's line by them. Such a router's own address is a tail through that router.
A line for the router itself comes first. At first it did not, which a tester found.

**Result.** The two streams get 1,000 each, and the sector's loads are 0.92 to 0.94.

**Cost.** One small file for each interface, written when a neighbour's address is new.

**Tried and undone.** A first hop with no figure counted as `unknown_mbps` while an app's stream took it. A tester saw one stream of 100 kbps cut a household from 57 to 4.7 Mbps. So it counts as 10 Gbps again. The mend would be a bound on apps' base layers alone, which the allocator does not have.

**Tests.** `tests/radio/linux/test_figures.py`.
