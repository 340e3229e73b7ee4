# A village's ninth channel could not be watched

**Found by** a tester of the clients, on real processes.

**How it showed.** It got 502 at every try.

**Cause.** The town takes eight screens from a village, and the village did not count its channels.

**Fix.** The village sends a further channel's viewers to the town.

**Test.** `test_a_channel_that_the_village_has_no_room_for_comes_from_the_town`.
