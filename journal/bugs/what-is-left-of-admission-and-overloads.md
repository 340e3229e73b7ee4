# What is left of admission, overloads and late starts

**Found by** chaos, and by [the review of the proved limits](../the-proved-limits-judged.md). **None of these is mended.**

## Attempts

Each is a patch in `journal/experiments/`, and was run against the tests of its subject.

| bug | attempt | it mended | it broke |
| --- | --- | --- | --- |
| Two sides that cannot reach each other both admit a start (K7). | `silence/half-the-air-in-the-dark.patch` leaves such a relay at least half of the air. | Its expected failure. | Six tests. A start that needs over half of the air waits for ever beside a dead relay. |
| An overload lasts 4.5 s beside a distant start that is pending (K9). | `pending-starts-yield.patch` ranks a pending start last. | | A start whose `ok` had crossed the ruling was preempted for a stream of a lower rank. That is a wrong answer in place of a late one. |
| An overload lasts 2.4 s if a deep fall follows one of 1.5% on eight hops (K9). | `cut-deep-for-a-wobble.patch` takes a distant stream to its base layer for any fall. | Its expected failure. | With no second fall, utility is 0% of the optimum for 2.4 s, in steady state. That is far more common. |

## Cases that no choice of ours gets right

**Utility dips while room is made for a start that has waited for 30 s** (seeds 72002392, 72002613, 72004111 and 72004257). Suppose that the optimum without the new stream leaves no room for its base layer, and that every allocation that does is over 5% worse.
Then either the others slow down before it begins, which is the dip, or it begins first, which overloads the group, or it has its `ok` without its base layer, or it never has one although it fits. Senders at different homes cannot all change in one instant.
The audit ends the steady state only at the `ok`, although the sender has asked again every 9 s. It has not been changed, so these runs still count as wrong.
Only the dip's length is ours. In 72004111 it took 3.2 s, because a second steward cleared the start 3 s after the first.

**A start is refused after 9 s of total loss on emulated radios** (K8). A start toward a dead relay must be refused at some time. Until then, its relays have the same inputs as in a loss that ends a moment later. So any bound refuses some start that would have fitted.
[Never refusing](what-waiting-would-cost.md) was tried. A pause of over 4 s is the same case, for a relay that dies while the start is under way and whose refusal is due within 10 s.

**Two rivals lose all contact as a start is decided** (K11). `test_with_no_way_round_a_rival_gets_the_same_datagrams_whether_a_start_is_then_admitted_or_refused` shows two histories with the same inputs, of which one needs a preemption and the other forbids it.

## Late answers that were traced

**Zones that keep touching** (seed 100061300003, and `tests/protocol/zones/test_touching_zones.py`). A relay that has heard another zone for 2 s becomes its member, and then needs its permits. The route to that steward is the very hearing that comes and goes.
Each time that a member of the path leaves or joins again, its new stamp voids the permit. A new permit and a roll call take 2 to 3 s, so contacts of about that length allow no progress. In the chaos run, a stream needed the permits of up to four stewards, and stayed stalled for 14 s.
Going on without such a permit would give up the rule that keeps two stewards from granting the same air. Nothing was tried.

**A route that flaps.** Each change opens a new path from the home, and seven hops take longer to reserve than the route lasts. Both routes are whole, so a refusal would be wrong. A bound needs a path that can be spliced at the hop that changes. Nothing was tried.

**Why `test_bursts.py` passes by its seeds.** The latest answers are nearly all refusals. A start may not be refused for others that are only pending, so it waits until the last seat has been taken, by a start that may itself be waiting in another zone.
In `scramble(66)`, the simulator's seeds 60 to 67 give longest waits of 7.7 to 10.6 s, with 5% of datagrams lost. The promised 10 s lies inside that spread, so any change in which datagrams are lost can cross it.
[The chain of six preempted streams](a-chain-of-preempted-streams.md) in `test_close_calls.py` is as close to its 10 s. Neither it nor the backlog tests were measured again.

## On real processes

Each row is one run of `make outside SEED=232027`, after falls came to be [dated by their guards](a-late-report-got-a-full-grace.md).

| run | cores | result |
| --- | --- | --- |
| `bad-air` | 2, shared with other work | An overload of 2.5 s after three deep fades, as before. |
| `bad-air` | 5 | Every promise was kept. |
| `fade-on-the-eighth-hop` | 2, 99% busy | No overload was too long. One cut missed the run's own limit by 0.02 s. |
| `lost-disks-and-new-names`, `faults-that-overlap` | 2 | No false preemption, which K15 had been. One start was 1 s late. |

The simulator replayed the streams and fades of that overload. It lasted 1.0 s with instant processors, 1.2 s at 2 ms an event, and 1.6 to 1.8 s at 5 ms. So a lack of processor time is the likely cause.

## Fresh chaos

| first seed | runs | wrong | late |
| --- | --- | --- | --- |
| 83001000 | 700 | 83001612, [since fixed](new-stamps-raised-a-price.md) | |
| 83002000 | 700 | 83002450, an unanswered start; 83002633, a stale rate in harsh air | |
| 100083000000, aimed at stewards | 300 | 100083000048 and 100083000281, whose starts waited 20 and 21 s | 100083000130, 100083000197 and 100083000234, which are late at `8b693ecc` too |
