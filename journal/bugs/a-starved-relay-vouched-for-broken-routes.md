# A starved relay vouched for broken routes, and too late for whole ones

**Found by** the review of the changed tests of 2.0, which left one regression untraced, and by reading for its cause.

**How it showed.** Behind one relay whose steps took 0.1 s, crashes in a row on hops of 2 ms left a sender `active` for 6.3 s.
And when every relay of a route began to take 0.7 s for a step, whole routes stalled:

| runs with a stall | `938e6bbb` | `987dcbae`, default core | `7ae0cc0f` | now |
| --- | --- | --- | --- | --- |
| five relays, all from 6 s, of 24 | 0 | 9 | 0 | 0 |
| five relays, from 24 different moments | 0 | 3 | 0 | 0 |
| nine relays, from 60 different moments | | | 7 | 0 |

**The cause.** A relay that knew itself to be starved took every route beyond it for whole, however old the evidence. That excused far too much, and began too late, since a relay knows only after several long steps.

That late beginning is the regression. All nine stalls were a lease that ended at 8.8 s, before the home's third long step. They vanish at `987dcbae` if a relay counts as starved one step sooner.
`938e6bbb` had the same threshold, so it only won the same race. The stewards' core excused after two steps, which was enough for five relays and not for nine.

**The fix.** Pulses keep their true age, and say how much long steps add to the route. A lease grows only by as much as that makes the route slower than 1.44 s, which is the rule that long routes already had.
A relay counts its own steps without waiting for a pulse. It counts its next hop's as soon as a pulse leaves that late and says that it is behind.

**Tried.** Without the next hop's lateness, five relays stalled in 2 runs of 24. Without a bound for a next hop that sends no pulse, five pauses of a home put off a stall to 3.17 s.

Giving every route's delay in every pulse and `Route` was simpler. But those few bytes split datagrams differently, and two saved backlogs of starts were then answered up to 1.8 s late, which is a known bug that they miss by luck.
The time that quick hops save is now read from the pulses' own ages, and only a pulse that has been held has the new field.

**The cost.** A few bytes in the pulses that cross a starved relay. The figure is one for each next hop, so a starved relay on another branch can lengthen the lease of a route that is slow itself.

**A tester** then throttled a real relay, and killed its next hop. The stall came after 3.5 s, where it had taken under 3 s: the relay asked for time for its steps, and was slow to give up on its neighbour.
It now takes that time back for a next hop that is not behind and has missed two heartbeats (`test_one_crash_just_beyond_a_throttled_relay_stalls_the_sender_within_3_s`).
With four throttled relays on eight hops of 150 ms, one crash took 4.1 s, against 3.3 to 3.5 s before. It took 3.1 s in one run since, and the other three still ask for their time.

**Still open.** On eight hops of 180 ms, steps of 0.15 s make the route take about 3 s, so crashes in a row are told late there. And a relay whose first long steps make a silence of 1.05 s, with no warning, is taken for dead.
With five of nine relays suddenly at 0.5 s, that stalls 15 runs of 24, and 11 in an earlier form of this fix. Before, all 60 runs stalled, 39 of them by the lease.

**The tests.** Those of starved relays in `tests/protocol/test_pulses.py`. One had demanded that a starved home trust evidence 10 s old. It now demands that only if steps explain the age, and a stall otherwise.
