# After caps were lifted, many viewers stayed at their base layers

**Found by** a tester of the sharing of airtime, on real relays.

**How it showed.** Half of 250 like streams on one link were capped, and the caps were lifted 28 s later. Then 112 stayed at 500 kbps while 69 had 2,000, which was 71% of the optimum for good.

**Cause.** A cap did not count as a change, so the air stayed settled and no swap was made. The one search that followed had a narrow beam and a price that was still too low, so its first streams took all the room.

**Fix.** A new cap counts as a change, as a start does. The beam must also beat a greedy choice, which does not depend on the level of the price.

**Cost.** Caps that change every few seconds keep a zone out of still air.

**Test.** `test_streams_whose_caps_are_lifted_in_settled_air_get_their_share` in `tests/protocol/test_optimum_among_crowds.py`.
