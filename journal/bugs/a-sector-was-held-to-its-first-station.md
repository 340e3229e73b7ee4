# A sector was held to the first station that came back

**Found by** a tester of operators' files and radios, with made-up radios.

**How it showed.** All stations dropped, and one of 6 Mbps returned first. A fast household then got 5.4 Mbps in place of 40, for 55 s.

**The cause.** New stations were found only by the walk of each minute.

**The fix.** While half of a sector's recent stations are missing, every poll is a walk. Walking at every poll regardless would have cost a large sector six times the requests.

**Still open.** The return of one station among many is still found only within a minute.

**The test.** `test_stations_that_come_back_after_the_slowest_are_found_at_the_next_poll`.
