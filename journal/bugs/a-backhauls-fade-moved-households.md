# A backhaul's fade moved well-filed households to another sector

**Found by** a tester of the gate, with real packets.

**How it showed.** A tower faded for 25 s, while one of its sectors answered no ping. That sector's households were called misfiled, and had 3.7 Mbps of their 24.6 long after the fade.

**Cause.** Their trains crossed the backhaul, whose queue looked like the other sector's. That was right while the fade lasted. But a link that is held to its rate has no queue, and only a queue had a stray tried again.

**Fix.** While its link is full, a stray is tried again every 25 s. With no queue it stays only if its train takes as long as that link's own rate implies. A wait that a link nearer to the gate would explain is no evidence, and a retrial that shows nothing frees the household.

I also weighed freeing strays when the link's fade ends. A real stray looks like a fade until it is found, so it would be freed and found for ever. And a sector that is slower than the faded backhaul shows no fade at all.
It is still open where the backhaul is under twice as fast as the sector, and is not stated or has jitter. Trains take almost as long on either link there.

**Test.** `gate/test_strays.py::test_households_that_only_shared_a_backhauls_fade_are_back_on_their_sector_soon_after_it`, of which two cases are expected to fail.
