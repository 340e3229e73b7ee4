# A third link's second fade in a loss was heeded late

**Found by** a tester of [rosters](a-resumption-beside-a-silent-rival.md), on real relays.

**How it showed.** A link beside two relays that could not hear each other dipped, recovered, and faded further 7 s later. The group was at 106% for 4.3 s.

**Cause.** Crowded air was news only once in a silence, and the two had stopped asking each other when the dip ended. Their own seats had not grown, so nobody asked until the next idle inquiry.

**Fix.** Beside a neighbour that is known to live, it is news each time that the air becomes crowded.

**Test.** `test_a_second_fade_of_a_third_link_preempts_in_time`.

**Cost.** Up to three inquiries each time.
