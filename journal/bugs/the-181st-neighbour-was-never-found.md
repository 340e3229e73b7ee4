# An interface never found its 181st neighbour

**Found by** a measurement of a hub.

**The cause.** A beacon echoes six bytes for each neighbour, and the table was limited to the 180 whose echoes fit in one frame.

**The fix.** The table grows to 1,023, and the kernel sends a longer beacon in fragments. Beyond 180 entries, only 16 may be unproven, so recordings of absent relays cannot lengthen a beacon.
Taking turns with the echoes was rejected: a neighbour would have a proof only every 6 s, and bids and trust in marks lapse sooner.

**The cost.** A beacon is lost if any of its fragments is. It has two up to about 400 neighbours, and five at the most.

**The tests.** `test_an_interface_finds_and_keeps_more_neighbours_than_one_frame_can_echo`, and `test_a_beacon_of_five_fragments_passes_the_rules_and_arrives_whole`.
