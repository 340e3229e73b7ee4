# A fall whose report came late still got a full grace

**Found by** chaos seed 72004097.

**How it showed.** A link fell by a quarter, and its group stayed at 98% for 2.27 s. No relay had a fault at that time, and 1% of datagrams were lost.

**The cause.** The report reached the steward 1.14 s after the fall, where 0.27 s is usual. The steward dated every fall by the usual delay, so it believed that it had time for the whole grace.
A loss, or a relay on the way that is paused or starved, all have that effect.

**The fix.** A first reading, and each fall, carries the guard's uptime. The steward compares that with the quickest such report of the session, and dates the fall back by whatever exceeds 0.2 s.
No wall clock is used, and the two clocks may drift by a thousandth.

**The cost.** About 15 bytes in each report of a fall. One simulated evening (seed 8301) shows no cost of this and the four fixes that followed it:

| | picture | switches a minute | longest overload | median start | control traffic |
| --- | --- | --- | --- | --- | --- |
| before | 0.978 | 2.16 | 1.65 s | 1.97 s | 5.29 kbps |
| after | 0.979 | 2.00 | 1.55 s | 2.01 s | 5.22 kbps |

**What is left.** If a second fall replaces a report that is still in the mail, only the second is dated.

A tester of the fix showed that the allowance for drift eats up the comparison after seven minutes with no fall. `journal/experiments/dated-answers.patch` mends that, by dating the answers to the roll too.
It was undone, because `test_such_a_flood_is_answered_in_time_although_it_comes_in_a_steady_state` then took 10.2 s. That flood has no margin: seeds 0 to 4 take 9.3 to 10.2 s with the patch, and 9.3 to 10.1 s without it. It must get quicker first.

**The test.** `test_a_fall_whose_report_is_lost_for_a_while_is_still_cut_within_2_s`, in `tests/protocol/zones/test_old_news.py`.
