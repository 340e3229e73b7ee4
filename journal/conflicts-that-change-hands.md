# Conflicts that change hands

**The problem.** Two links can conflict all the time, but through a different pair of relays every 0.2 s. Then both guards could raise
before either saw the other. It was a known limit, at 2 of 3,000 runs, after three patches: a list of steady neighbours, rounds that were
voided when hearing was lost, and a flag so that they were voided only once.

**A sharper test first.** In whole runs the old code failed 1 of 1,500 and my first fix 0 of 1,500, which shows nothing.
`experiments/changing_hands.py` has both guards ask for the same air at once, and counts the runs in which both commit, whether or not a sender
would have used it. Each pair hears the other for 0.1 to 0.2 s, a hop takes 0.18 s, and 5% are lost.

| design | both commit, of 3,000 | the slower round: median, longest |
| --- | --- | --- |
| voided rounds, as it was (`6a7bc06`, with the newer transport) | 23 | 1.3 s, over 8 s |
| a lost conflict counts for 2 s more | 73 | 1.0 s, 2.2 s |
| a read waits up to 2 s for a lost neighbour | 13 | 2.6 s, 3.2 s |
| both | 7 | 2.6 s, 3.3 s |
| **both, and the last answer is sent again at each contact** | **0** | 2.0 s, 2.9 s |

**Two wrong guesses.** The first was that a hold-down of the conflict would do by itself. It is worse than what it replaces, for a guard cannot
hold on to a rival that it has never seen. The second was that waiting would close the rest. In the two failures that I looked into, half of the pairs
had still not verified each other's epoch after 6 s. A handshake takes a round trip, and the answer was always sent just after
hearing had gone, so the boards that did get through were not believed. Now a relay sends its last answer again when the radio finds
the neighbour. Such a trip is not timed, or it would lengthen every timeout.

**What it deleted.** Hearing is one state machine with one timer (`linkstate/adjacency.py`). Voiding, its flag, the time of the last loss
and the 30 s before a neighbour was steady again are gone, and a read no longer keeps a list of its own. The list of steady neighbours stays.
Without it, a receiver would stay quiet for 2 s about a rival that its guard can no longer hear, and a fade there would be cut for too late.

**What is left.** This is a measurement and not a proof. A read must give up in the end, or hearing that flickers would stop all starts. A
round next to a busy neighbour that has just been lost takes up to 2 s longer. The 2 s of a hold-down, with the time that news takes, are
well within the 6 s that `refusal` and `preemption` look back.

The second and third designs are kept as planted bugs in `verify/mutants/catalogue.toml`.

## Later: an idle neighbour that is lost

A read waited for a lost neighbour only if that neighbour was busy. But a read polls idle neighbours too, just because one may have turned busy, and the moment of a hand-over is no exception. When the conflict
passed to other relays in the middle of two reads, both gave up at once, and both guards took the air. A read now waits three hops for a lost neighbour that was idle, which is as long as its news takes by the new way.

Against an adversary that makes links deaf for up to 0.6 s at a time, 3 of 12,000 hand-overs overloaded a group before, and 1 did afterwards, for 0.18 s (`handed_over_rivals(30573)`). In that one a rival's board was kept from
both ends of a link for 2 s, after which a read gives up.
We tried never giving up on a neighbour whose board is missing. That left 1 in 24,000, but a dead relay that the radio keeps losing and finding then held up every round for good, so we took it out.

## Later again: the two reads of a round end at different times

We had blamed seed 30573 on the read's patience, and that was only half of it. The receiver's read had ended at 2.04 s, when the conflict ran between the two guards. At 2.8 s the conflict passed to the two receivers.
The guard's read gave up on its lost neighbour at 4.06 s, and took the old echo. The receiver knew all that time that it lacked a neighbour's advertisement, but nobody asked it again.

A rate of 1 in 12,000 cannot tell two designs apart, so we first made sharper tests. On the bench, a conflict changes hands one to three times during a round, while every datagram with the rival's facts is lost and all others arrive.
In the simulator, two starts race while the conflict changes hands, and the adversary also loses 70% of the datagrams that carry facts between the rivals.

| design, each added to the one above | a budget is usable with a rival unseen, of 400 on the bench | overloads in the simulator |
| --- | --- | --- |
| as it was | 185 | 23 of 6,000 |
| the guard has the receiver read again if it has lost a neighbour unread | 96 | 4 of 16,000 |
| a read never gives up on a neighbour that is heard and alive | 2 | 3 of 8,000, the same ones |
| **a missing advertisement blocks raises through the hold-down, if its neighbour said that it was busy** | **2** | **2 of 20,000, on fresh seeds** |

None of the three can stall a round for good, as the earlier cure did. The second read is asked for once for each read of the guard's. A neighbour that is heard and dead is taken for silent after 1.05 s. A dead relay cannot say that it is busy.
We also tried blocking raises until the advertisement of a neighbour that has come back is up to date. That mended one more run on the bench and none in the simulator, so we left it out.

With all three rules, 24,000 fresh hand-overs against the first adversary, 8,000 other races and 5,200 chaos runs overloaded nothing. One of the races, `juggled_rivals(510112)`, answered a start after 10.6 s.

The rules cost time where neighbours come and go. On three evenings of 120 relays, starts took the same time as before. On `shifting`, the slowest 1% took 3.8 s instead of 3.3 s. In four villages on 802.11, the median did not rise,
and the slowest 1% rose in one of them, from 1.9 to 4.4 s. The saved chaos run 72102979 now answers a start 0.5 s late. With other seeds, that run is late in 2 of 64 tries without the rules, and in 1 of 64 with them.

**What is left.** The two runs on the bench have three hand-overs, with the rival's news lost throughout. In the two fresh runs in the simulator, it was the receiver's read that gave up, on a neighbour that was out of range just then.
The conflict stayed with the receiver, so the guard saw nothing amiss. A second read by the receiver would make that rarer, but some read must give up in the end.

One run of the earlier seeds is of another kind, and needs no round at all. A rival that was known is forgotten when its hold-down ends, although the
receiver, which hears it now, has not had its advertisement in those 2 s. The guard may then spend a budget that was already usable. `tests/protocol/linkstate/test_budget.py` keeps this as an expected failure.
A cure would have the guard go through a round before it takes the air of a rival that it has lost, and the receiver keep such a rival in view while any advertisement is missing. We have not built that.
