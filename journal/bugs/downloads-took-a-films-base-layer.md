# Downloads took a film's base layer at a later relay

**Found by** a tester of the fix for [calls that waited while downloads started](calls-wait-while-downloads-start.md), which caused it.

**How it showed.** A film that borrowed had a base layer of 3,000 kbps, and a second hop of 6 Mbps. Beside four households' downloads and six calls it got 1,100 to 1,450 kbps, and beside a flood of small packets 460 to 880.

**The cause.** At a later relay all borrowers shared one queue, which was sure only of the sum of their rates. Their home lent them the whole link, calls took part of it, and the queue overflowed. The film then got what TCP won among all the flows.

**The fix.** A home marks a borrower that has a real base layer 3. A later relay has a class for each address to which such a film passes, which is sure of its rate, and takes packets with that mark.
The film now gets 3,180 to 3,400 kbps in the same cases.

**What was tried first.** One class for all films. Beside three smaller films, six calls and a copy, the film then got 1,120 kbps. With its own class it gets 3,200.

**The cost.** A relay changes its rules and classes when a film begins or ends to pass through it.

**What is left.** Films to one address share a queue. This fix caused two bugs: [films in the queue of upper layers](films-in-the-queue-of-upper-layers.md), and [long waits for many films](many-films-wait-at-a-later-relay.md).

**The tests.** `test_a_film_keeps_its_base_layer_at_a_later_relay_beside_other_films_downloads_and_small_packets` and `test_each_passing_film_is_sure_of_its_own_base_layer_but_leaves_room_for_a_layered_stream_in_a_fade`.
