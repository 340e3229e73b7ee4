# Reading real maps

**Problem.** `airfare import` gave wrong scenarios in silence. Babel's perfect costs of 96 and 256 were read as ETX, which gave 1 Mbps on a cable. olsrd's `etx_ff` was not read as ETX, which gave 55 Mbps for 7.
Links that were down carried traffic, one bad longitude refused a whole map, and roofs beyond 7 hops got no streams, so the simulation hid those that would suffer most.

**Decision.** Each format's reader only says what the map says. One builder then drops and guesses, and every drop or guess adds to a note that the command prints.

- **A metric's name does not give its scale.** "TQ" is 255 for a perfect link in batman-adv, and 1 or more in netdiff's NetJSON. HopGlass names no metric and writes 1 less the quality. So the median cost settles the scale, and the note says which was taken. An option for it would have left the default wrong.
- **OLSRv2 lists prefixes as nodes,** and assumes about 1 Mbps of a link that it cannot measure. Both would have looked like real data.
- **We first expected a collection to hold graphs.** Public ones nest collections, and one gives its graphs the type `NetworkCollection`.
- **Roofs one hop from a gateway were hidden too,** since the generated valley sends only over 2 to 7 hops. An imported map now sends to every roof from its cheapest gateway. The valley's scenarios are unchanged.

A map of 866 roofs takes 2.3 s. One of 8,176 roofs with 3,000 streams took 76 s. It takes 42 s without a subgraph for each local stream and with pairs sorted by numpy, and the rest is mostly in modelling who hears whom and in those streams' routes.
