# A queue ordered by route

**The problem.** After unrelated changes had moved the random draws, three fault tests of racing starts failed by up to 0.6 s. They had passed only by their seeds: on other seeds, the last answer after an outage usually came after more than 10 s.

**The cause.** A start that waits in one zone takes no room in the others. So each verdict depends on the verdicts of the starts ahead of it in other zones, and news of those takes up to a second. The queue settled one start after another, and a trace showed single starts changing between queued and free ten times.

**The rule.** Starts queue by the second in which they set out, then by priority, then by route, and then by rank. Starts that set out late, as in a backlog after an outage, go by periods of 4 s in place of seconds.
Starts on one route meet the same groups, so they settle together, and the number of rounds follows the number of routes. A hash of the time shuffles the routes, so that no home is favoured.

**What it costs.** Of two starts with one priority and different routes that set out in one second, either can get the last seat. A start from a backlog can overtake one that set out up to 4 s before it. Preemption still goes by rank.

## Every option tried

The figure is the mean of each run's longest wait in seconds, with the worst in brackets, in simulation. *Outage* is the saved chaos run 911305654, counted from the last restart. The others are `scramble` of `tests/protocol/test_bursts.py`. Each cell has six or nine seeds from 101, and the last four rows have fresh ones from 201.

| order | outage | scramble 55 | scramble 66 |
| --- | --- | --- | --- |
| second, rank (before) | 11.1 (13.0) | 9.4 (10.9) | 8.6 (9.5) |
| starts that every zone allows first | 11.1 (12.8) | 7.7 (9.3) | 9.0 (12.7) |
| starts with a reservation first | 11.0 (12.8) | 9.0 (11.8) | 8.5 (10.1) |
| starts that have a turn first | 9.9 (12.5) | 8.5 (10.2) | 8.8 (11.2) |
| starts that have never queued first | 10.3 (13.0) | 13.1 (15) | |
| as before, with ended streams counted for 5.2 s | 10.6 (12.4) | | |
| by route only once a start has waited 1.5 s | 10.8 (11.6) | 11.0 (11.4) | 11.1 (12.5) |
| route, second, rank | 8.6 (9.5) | 8.8 (9.5) | 8.4 (8.8) |
| period, priority, route, rank | 9.0 (9.7) | 8.3 (9.4) | 8.0 (8.8) |
| period, base layer, route, rank | 9.0 (9.7) | 7.2 (7.4) | 7.3 (7.4) |
| period, priority, shuffled route, rank | 9.0 (9.7) | 8.9 (9.6) | 8.6 (9.5) |
| period, shuffled route, second, rank | 9.0 (9.7) | 7.5 (8.1) | 8.5 (12.3) |
| as chosen, but a backlog's time is rounded up | 9.9 (13.7) | | |
| **second or a backlog's period, priority, shuffled route, rank** | 9.1 (10.4) | 9.4 (10.7) | 8.5 (9.6) |

A period of 4 s for all starts was tried first, and each form of it broke an order that tests demand. With priority before route, a later start of a higher priority overtook a waiting one. With route before priority, a start of priority 5 lost to one of priority 0 that was asked for at the same instant. A period of 2 s lost the gain: the outage took 10.9 s (13.3).

Route first can starve a home, and base layer first ignores priority and shuts out large streams. Any order that changes while a start waits is as bad as the old one or worse, because stewards then disagree about it.

The chosen order gains nothing on scramble 55, which is late for about one seed in four and keeps an expected failure. Its test with its own seed still passes only by the draw.

**Wrong guesses.** Lost datagrams were the first suspect, but the wait is 8.5 s with no loss, and more copies of a start's news changed the mean by 0.1 s at most. Refusing overdue starts sooner made it worse.
