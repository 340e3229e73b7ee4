# A start was squeezed in beside a relay that crashed just after a fade

**How it showed.** In a trial from chaos's seed 81, a link faded from 4.86 to 1.34 Mbps, and its guard crashed 0.1 s later. After 4 s a start was admitted nearby, and base layers and seats loaded its group to 1.248.

**Cause.** Starts leave a silent or restarted neighbour the base load that its last poll gave. That is airtime, at the capacities of that moment. News of a fade goes out at once, but the higher base load only with the polls of the next round.
The neighbour crashed between the two. While its advertisement counted, starts were rightly refused. When that expired, the fade was forgotten, and only the old 67% was left for seats that needed all the air.

**Fix.** When a neighbour falls silent or restarts, or its advertisement ceases to count, its base load is raised to the airtime of the seats on its links (`LinkState.remember_seats`). Its next poll replaces the figure.
The first attempt missed a receiver's neighbours, because a relay that guards no link never sums up the flows that it stores.

**Cost.** No format changes. Such a start now waits, as it would have if the poll had come: up to 40 s beside a dead relay, and 12 s beside a restarted one. A raised figure may be saved, which is one more write.
In chaos's seed 63 a dead relay's figure rises from 54% to 94%, and a start there now waits 21.6 s, so that run is listed as late.

**Still open.** If no news of the fade arrives before the crash, nobody in range knows of it. In the trial that takes the loss of one datagram. It is the same as [a fade on the silent side](bug-silent-neighbours.md):
only admitting nothing beside a silent relay would be safe. A relay that is idle at the time follows no advertisement, so it too has only the last poll. Of the trial's seeds 8 to 43, 14 were squeezed before the fix, and one was just after it (28, in which the news never arrived). Since later changes to the protocol, the first from 28 on is 95, which has not been traced.

The news is also forgotten if the relay that has it restarts, or pauses for 2 s, before it notices the silence. Only then is the figure raised and saved. No fix was tried; raising it as soon as the news arrives may be one.
`test_nor_does_it_if_its_own_relay_restarts_or_pauses_just_after_that_news` shows both, and is expected to fail.

**Tests.** `test_no_start_takes_the_seat_of_a_rival_whose_guard_crashes_between_news_of_a_fade_and_its_next_poll` in `tests/protocol/test_silent_neighbours.py`. What is still open is in `tests/lab/chaos/test_open_failures.py`, which is expected to fail.
