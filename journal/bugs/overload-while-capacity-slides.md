# A group stayed overloaded while its capacity slid

**Found by** the survey of `60a44b9`, which listed it as already known. Who first saw it is not recorded.

**How it showed.** On five hops of 150 ms, a capacity that fell by a fifth each second kept its group over 95% for 4.9 s. The audit passed that, because it gave every fall its own 2 s.

**The cause.** A cut takes almost a second to reach the sender, and left at most 7% of the airtime free. The slide took more than that while each cut travelled.

**The fix.** From the second cut of an overload on, the margin is three times the airtime that has been lost since the overload began, if that is more. So it grows with the speed of the slide, and stays small for ordinary fading.
The audit's `overload` now also fails any unbroken 2 s over the limit. Its test of falls in a row used to expect a pass for 2.9 s, and now expects that breach.

The longest spell in 24 slides on each path, of 1% to 50% a second in steps of 0.1 to 1 s:

| hops | 3 | 5 | 6 | 7 | 8 |
| --- | --- | --- | --- | --- | --- |
| seconds | 1.43 | 1.62 | 1.88 | 2.23 | 2.40 |

**The tests** are in `tests/protocol/test_grace.py`, from `test_a_group_is_under_95_percent_within_2_s_while_its_capacity_slides` on.

**What it cost.** On a whole evening of fading links, the picture went from 0.976 to 0.9725 of the optimum, the switches from 1.78 to 1.93 a minute, and the longest spell from 1.6 to 1.25 s. Control traffic rose by 2%, and starts took no longer.
That is one seed, and includes [the raises that are taken back](a-raise-that-crosses-a-fade.md) and the other fixes of that time.

**A second reader** tried slides that gather speed. On five and six hops, 8 of 24 overloaded for 2.03 to 2.49 s, because the second cut allowed only for the speed so far. None cost a base layer or preempted a stream.
Now, four or more hops from a home, what a link that has only fallen lost in the second half of the overload, beyond the first, counts ten times more. All 24 are in time: `test_a_slide_that_gathers_speed_is_outrun` has half of them.
A small, crowded evening was unchanged by that. Applied to every link, it cost that evening 1.6 points of picture. No margin can outrun every slide.

**A third reader** drew 260 slides on three to six hops: straight, noisy, steepening smoothly, and bent. Four overloaded for 2.07 to 2.49 s. All four fall by 3% a second and then suddenly steepen, about a second in,
too late for the second cut to allow for it. That is the case below, on a shorter path. `test_a_slow_slide_that_suddenly_steepens_is_outrun` is an expected failure.

## The last cut goes to the base layer

No margin can outrun every fall, so the rule is now about time. **If a further cut could not reach a stream's sender within the 2 s, this cut takes the stream to its base layer** (`kernel.cuts.is_last_in_time`).
That is the first cut from a stream's sixth link on, the second from its fourth, and so on. It replaces the weight for slides that gather speed.

Two limits keep the picture. A fall within a wobble of 2% does not count. And later cuts count only while a capacity is sliding: without that, an evening of 120 relays fell from 0.9685 of the optimum to 0.944, with 77% more switches.

**The tests** are the three that were expected failures: the slide that steepens, the two falls on seven hops, and the hidden rivals on eight. Of 120 random bent slides and runs of two or three falls on two to eight hops, 3 were late, by up to 0.24 s.
All three were on eight hops, and began within a wobble.

**What it cost.** A viewer six or more hops from the sender drops to the base layer at every fade that overloads a far link, and climbs back. On an evening of 150 relays the picture went from 0.982 to 0.973, and the switches from 1.92 to 1.98 a minute.
On one of 120, with a draft of the rule, they went from 0.9685 to 0.971 and from 2.25 to 1.75. Each is one seed.

**What cannot be mended.** Take a full, constant link eight hops from a sender, which falls by 1.5%. In one history it stays there, so the steady state goes on, and the 5% forbids a cut to the base layer. In the other it halves just before the cut arrives,
and only a first cut to the base layer ends the overload within 2 s. The guard must choose before it can tell the two apart, and waiting only makes it later. We keep the 5%.
`test_a_group_is_under_95_percent_within_2_s_of_a_slight_fall_although_a_deep_one_follows` is an expected failure, at 2.4 s.
