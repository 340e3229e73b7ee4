# Seats

**The problem.** While a home restarted for 0.1 s, its flows were closed on every hop. Starts of a higher priority took the air, and its streams were then preempted. So a start had evicted them after all.

**A seat** is an admitted stream's base layer, counted against starts whether the stream runs or not. Upstream of a break that is easy: the flow stays. There are two harder places.

| where | options | chosen |
| --- | --- | --- |
| beyond the break | Close the flow, as before. Or keep it until its home is back, which may be never. Or keep it for a while. | An orphan, for 10.5 s and the time that the stall took. |
| on the link whose guard has gone | The receiver goes on showing the dead guard's facts, which needs a second author for each. Or every guard remembers what vanished, but it cannot tell a crash from a stop. | The receiver keeps the seat on the link *back*, which has the same conflicts, scaled by the two capacities. |

With no orphans, 300 chaos runs broke no more promises than with them ([the script](experiments/preemption_rules.py)). The cases in `tests/protocol/test_rule_of_preemption.py` are what shows the need.

**Seats have no budget,** so the echoes that keep two holds apart do not keep two starts from both counting on the air beside an empty seat. We thought of charging empty seats to the budgets, which would cut upper layers for
a stream that is not running. Instead a start is held only if the seats and *all* starts that ask fit. A start asks before its guard reads the rivals, so the same argument applies.

**An orphan's seat is not firm.** Its stream may have been stopped. A start that only such seats block waits, and is not refused at once. Since it may wait 7.5 s, it nearly always outlasts them.

## What no quick start can know

A hop confirms a start, and the relay before it dies. Either the confirmation got through, and the stream ran for a moment and is owed its seat; or it did not, and the start is refused, so that no other may be refused for its sake. The hop
cannot tell. It could if no sender were told until every hop knew of the admission, but that is a second round trip, 2.4 s on seven hops, for every viewer. We keep the seat. The other start is then refused as `busy`, if it asked within about 5 s of the break,
needs that very air, and was not itself cut off.

## A queue that a fault has set back

In bursts of 80 starts with a partition in the middle, 4 of 200 runs refuse a start that would have fitted (8 of 400 before). We traced three: each was the lowest in the order, and lost its turn again and again as those ahead came and went.
To refuse only what does not fit is to find a maximal independent set, which takes a number of rounds that grows with the network (Kuhn, Moscibroda and Wattenhofer, 2004), and an answer is owed in 10 s. So one of the two promises must give in
some burst. Waiting on would make about 30 answers late for each wrong refusal that it saves, so we refuse, as `busy`. Sent again, the start is judged again.
