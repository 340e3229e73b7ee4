# A start was squeezed in beside a relay that crashed just after a fade

**Found by** a trial from chaos run 81.

**How it showed.** In a trial from chaos's seed 81, a link faded from 4.86 to 1.34 Mbps, and its guard crashed 0.1 s later. After 4 s a start was admitted nearby, and base layers and seats loaded its group to 1.248.

**Cause.** Starts leave a silent or restarted neighbour the base load that its last poll gave. That is airtime, at the capacities of that moment. News of a fade goes out at once, but the higher base load only with the polls of the next round.
The neighbour crashed between the two. While its advertisement counted, starts were rightly refused. When that expired, the fade was forgotten, and only the old 67% was left for seats that needed all the air.

**Fix.** When a neighbour falls silent or restarts, or its advertisement ceases to count, its base load is raised to the airtime of the seats on its links (`LinkState.remember_seats`). Its next poll replaces the figure.
The first attempt missed a receiver's neighbours, because a relay that guards no link never sums up the flows that it stores.

**Cost.** No format changes. Such a start now waits, as it would have if the poll had come: up to 40 s beside a dead relay, and 12 s beside a restarted one. A raised figure may be saved, which is one more write.
In chaos's seed 63 a dead relay's figure rises from 54% to 94%, and a start there now waits 21.6 s, so that run is listed as late.

**What that left.** The news of the fade could be lost (seeds 28 and 95 of the trial), or forgotten by a relay that restarted or paused just then. [Starts now wait beside such a relay](a-fade-that-nobody-saw.md), whatever the news.

**Tests.** `test_no_start_takes_the_seat_of_a_rival_whose_guard_crashes_between_news_of_a_fade_and_its_next_poll` and `test_nor_does_it_if_its_own_relay_restarts_or_pauses_just_after_that_news` in `tests/protocol/test_silent_neighbours.py`,
and `test_no_start_is_squeezed_in_beside_a_relay_that_crashes_just_after_its_link_has_faded`.
