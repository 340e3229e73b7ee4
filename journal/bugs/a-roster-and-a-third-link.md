# A third link was left out beside a roster

**Found by** a tester of [rosters](a-resumption-beside-a-silent-rival.md), on real relays.

**How it showed.** Three links conflicted, and the guards of two lost each other's datagrams. After a fade, the lowest stream was preempted and resumed 2 s later. The group stayed at 106% until the loss ended.

**Cause.** A guard ranked a roster only with links that hear its author. The third link heard the other end of the author's link, which the roster did not name.

**Fix.** Each entry names the other end of its link. A guard also ranks the streams on some of the author's links with the links that hear their other ends. Holds and upper layers allow for those links too.

**Tests.** `test_a_fade_preempts_beside_a_third_link_that_hears_only_the_other_end_of_the_unheard_rivals_link`, and those after it in `tests/protocol/test_rosters.py`.

**Cost.** An entry takes 5 more bytes, so a roster lists about 13 streams and not 15. Upper layers make way for a link that conflicts with any of the author's links, which can be more than is needed.

**Still open,** with an expected failure each:

- A guard knows of those ends only from a roster. If the fade gives neither relay news to tell, the first comes about 13 s into the loss (`test_a_fade_of_that_third_link_itself_preempts_within_2_s`). Asking sooner would mean a flood for nearly every relay that dies on a busy channel, and was not tried.
- A sum of streams on several links names no end, so it is not ranked with the third link, and the overload lasts as long as the loss (`test_it_does_so_too_if_the_roster_sums_up_streams_of_both_links`). Each sum would need an airtime for each link, for which a roster has little room. That was not built.
