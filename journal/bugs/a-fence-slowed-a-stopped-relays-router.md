# A fence held a stopped relay's router to the speed of other links

**Found by** a reviewer of an earlier fix, by reading.

**How it showed.** A capacity file says `farm 4` and `hill 40`, and hill's relay has stopped. Beside a stream that does not borrow, the whole interface was paced at under 4 Mbps.

**The cause.** The earlier fix covered the plain pace. A fence still knew only the links to relays in reach, and charged every byte at their speed.

**The fix.** While a route leads through a router that is no neighbour, the fence counts what goes to unknown MAC addresses as one more link, with the file's fastest figure.

**The cost.** If the stopped router's link is slower than another absent one's, its airtime is counted too low.

**The test.** `test_a_router_whose_relay_has_stopped_keeps_its_figure_beside_a_base_layer`.

**What it costs.** A tester stopped the relays of a slow and a fast router, and the slow one was then sent 21 Mbps on a link of 5, where it had been sent 3. That is what no shaper does, and the old bug took a household from 13 to 2 Mbps, so the fix stays. The fence should remember stopped relays' MAC addresses.
