# A third link was left out beside a roster

**Found by** a tester of [rosters](bug-a-resumption-beside-a-silent-rival.md), on real relays.

**How it showed.** Three links conflicted, and the guards of two lost each other's datagrams. After a fade, the lowest stream was preempted and resumed 2 s later. The group stayed at 106% until the loss ended.

**Cause.** A guard ranked a roster only with links that hear its author. The third link heard the other end of the author's link, which the roster did not name.

**Still open.** `test_a_fade_preempts_beside_a_third_link_that_hears_only_the_other_end_of_the_unheard_rivals_link` is an expected failure.
