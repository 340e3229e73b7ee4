# A guard left an overload to a steward that could not answer in time

**Found by** chaos seed 72004307, on hops of 400 ms, for which no time is promised.

**How it showed.** A link fell by a quarter while two permits were on their way. Its steward was 1.3 s away, and the group was at 97% for over 2 s after the fall.

**The cause.** The guard asked for no answer, because the load that it had last heard of was low. It also left any excess of under 4% to the steward until the answer was due, however late that was.

**The fix.** If a round trip to the steward takes over 1.75 s, the guard watches every fall, and cuts any excess that it knows of at its own deadline.

**The cost.** One more letter for each fall, in such zones only.

**What is left.** The guard may hear too late that a rival is rising. With a steward three hops of 450 ms away, an aimed fall still left an overload until 3.1 s after it.
Taking the link back to its earlier airtime at every fall would end that. It was not built, as fading air would then hold all of a slow mesh's streams near their base layers.

**The test.** `test_a_guard_ends_a_slight_overload_itself_if_its_steward_is_too_far_away_to_answer_within_2_s`.
