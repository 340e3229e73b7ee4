# A rooftop's rules in the lab

**The problem.** The simulator and the emulator had radios without beacons or fences. Sixteen branches of the protocol asked whether the radio had beacons, so chaos and the published figures described code that no roof runs.
Two modules served only the lab, and W8, a start that is squeezed in after a loss of 40 s, existed only there.

## What was built

- **Beacons.** An emulated radio sends real ones, every 2 s. The simulator works out from the scenario when the last one would have come. One filter turns either into a rooftop's survey. Running the real `Discovery` for each simulated radio was not tried: it would add a datagram a second for every pair of neighbours.
- **Fences.** Each radio runs the real `Fence` on its own streams. It assumes two sharers, since it does not know its neighbours' bids.
- **Deleted:** the flag, the seats that relays told each other, the saved digests of partners, and the 42 s after which starts went ahead beside a relay that was still heard.

The hazard that loses datagrams spares beacons, as does a firewall. A loss of both is a partition.

**Still unlike a roof.** A restarted radio needs no 2.5 s to settle. A heal is signalled at once. Hearing ends when the scenario says so, and not 40 s later. The 802.11 air has no fences.
And on Linux every neighbour that is heard is also a link, so a roof chooses its stewards much as in the row "any hop" below. That row is the worst, so telling routed links from the others may be a large gain for roofs. It was not tried.

The protocol's small test meshes and the saved chaos trials run without fences, as cables do. With fences, 45 of about 2,400 quick tests failed, most of them by the second of the wait against a limit that was set without it. They were not all traced.

A later try had 56 failures among 3,038 quick tests, and left the slow ones and the saved trials out. Only `tests/test_promises.py` was moved to fences.

| kind | cases | example |
| --- | --- | --- |
| A limit or a look that comes before the second of the wait has passed | most | `test_ceiling.py`, `test_reservations.py`, `zones/test_lost_stewards.py` |
| A fault that is aimed at one moment of a start now hits another | about 15 | In `test_rivals_with_a_long_way_round.py`, the window of the proved limit moves by 0.3 s. |
| Answers that really take 10.2 to 11 s | 3 | 300 starts across a slow relay, and a start on a flapping route |
| A start that waits for its fences as a partition heals on a fade is preempted for 2.8 s, beside a lower rank | 5 | `test_eviction.py` |

The second kind is why the switch stays. A test or a saved trial whose fault has missed its moment can also pass, and then shows nothing, so each must be aimed again by hand.
Cables and relays that only observe have no fences either, so the rule without them is one that real meshes run.

## What each rule costs an evening

These are simulated evenings of 100 relays and 45 streams, on seeds 8201 and 8202, each run once. Each row after the second changes one thing from it. Utility is the mean that was delivered from 15 s on.

| | utility | picture | median start, s | slowest 1%, s | control, kbps |
| --- | --- | --- | --- | --- | --- |
| `017e4e53` | 30.75, 29.60 | 0.986, 0.971 | 2.6, 3.0 | 5.5, 6.0 | 19.0, 11.3 |
| **a rooftop's rules** | 30.52, 29.24 | **0.981, 0.960** | 3.6, 3.9 | 6.5, 7.0 | 14.5, 11.5 |
| no wait for fences | 30.76, 29.52 | | 2.6, 3.0 | 6.6, 6.0 | 14.4, 11.1 |
| no damping of routes to stewards | 30.55, 29.28 | | 3.6, 3.9 | 6.5, 7.0 | 17.1, 11.7 |
| hubs take office all at once | 30.54, 29.23 | | 3.6, 3.9 | 6.5, 6.9 | 14.8, 11.6 |
| no patience in a crowd | 30.54, 29.18 | | 3.6, 4.0 | 6.5, 7.0 | 15.7, 11.4 |
| any hop counts toward a steward's reach | 30.11, 27.68 | | 4.5, 4.5 | 16.3, 15.9 | 26.7, 21.5 |

The fences cost 0.8 to 1% of utility and a second of each start. The other rules are within the noise. The first row also lacks the other changes since that commit, such as cuts with no grace.
Syncs rose from 11 to 15 a minute. The saved names of neighbours are the likely cause, since a scenario's hearing changes far more often than a roof's.

The last row was the rule for real air. It broke the promise of answers on both seeds, and 15 tests. Counting links alone filled 41% of a lossy 802.11 village's air with control traffic. So any hop now counts only in a crowd, which passes both.

On 40 real processes, `faults` with seed 8401 kept every promise. No run had 600.

## The rooftop's bugs that this showed

With beacons, 79 quick tests failed at first. Seven were expected failures that now passed.

| what happened | cause | fix |
| --- | --- | --- |
| After a power cut, a start took the seat of a neighbour that was still off. | A restarted radio lists only the neighbours that run. | A relay saves their names, and treats the missing ones as silent for 11.8 s. |
| A start toward a dead relay got 503 for 15 s. | A beacon counted for 15 s, and its lapse updated no flow. | It counts for 6 s, the time in which a unicast copy proves life. The lapse updates the flows. This was not measured on real air. |
| A running stream was preempted for a guess at a silent rival's load. | The guess counted preempted seats, and could be old. | It counts only seats in use, and never takes the airtime of a stream that is running when it is made. |
| A stalled stream was reported as preempted beside a relay that had just died. | That relay still seemed to beacon. | For the first 7 s the guess only keeps streams waiting. |
| A fade overloaded a group beside a silent rival. | The steward gave up the rival's guard, since only its receiver's beacons were heard. | Either end's beacons keep the claims. |
| A preempted stream never resumed after its silent rival died. | Two silent members' last cards each said that the other beaconed. | Only members that answer are believed. |
| Utility dipped before a start that had waited 42 s (W18). | The wait outlasted the 30 s of a steady state. | Starts go ahead with upper layers, after 23 s with no datagram and no beacon. |

A stream that resumes waited up to 5.5 s to displace another, because nothing caused a plan when the wait was over. The steward now calls the guard, and plans again. A chain of twelve preempted streams is still late on two seeds of three.

## Seats that no running relay knows of (W13)

Three relays come back with disk images from before a stream's start, and its home is off. Every running relay then has the disks and datagrams of a power cut before that start. There a new start that fits must get its `ok` within 10 s.
Here the seat is owed for 10 s from a stall that may come 3 s after the cut. So no time of answer serves both, and waiting after every restart [makes every power cut late](experiments/silence/trust-no-saved-seats.patch).
The same holds for a rival that came into range while a relay was off, and died before it was back. This argument has not been reviewed, so the item keeps its mark.

## Traces

**Chaos at `017e4e53`.** Seed 47200400 was W18. Seeds 47200763 and 47200952 were interrupted starts that got 503 for ever. Seeds 47200181 and 47200759 were waits in the ledger. Changes to the ledger mended those four.

**Late starts in a dense town.** When a stranger comes into earshot far from the steward, nearby guards stand in as stewards for 1.6 s. Each entry and exit voids the permits of every start there. A start of seven hops needs 5 s without that, and strangers come more often.
In the first 10 s of a town of 150 relays, 81 streams start:

| | over 10 s | the slowest, s |
| --- | --- | --- |
| as it was | 3 | 15.2 |
| no stand-in for a stranger | 0 | 7.0 |
| only on links that are over 40% full | 2 | 18.0 |
| a stand-in stays for 20 s | 1 | 10.8 |

Without stand-ins, two full zones that first touch are overloaded for 2.25 s, which is worse than a late start. The [long stand-in](experiments/a-long-stand-in.patch) made starts on a ring of zones wait for over 22 s on three seeds of five. So this is open.
A stand-in that only cuts, and owns no link, would void no permit. It was not built.

**A late start after a power cut.** In `demo` with 60 relays, all restart at 22 s, and a start of six hops is due by 32 s. Its debts were repaid by 25.9 s, but a stranger came into earshot of its path at 27 s.
That made a crowd, so a steward left office for a senior one. The stranger also stayed a visitor for 2 s, which clears no start. Mending either alone gained nothing.
Now, for 11.8 s after a restart, newcomers make no crowd, and a relay joins a zone in earshot at once. On five simulated seeds the answer comes at 29.4 to 29.9 s, where it came at 31.2 to 31.7 s.
A former neighbour that is out of range is also waited for, until a search finds it. Joining its zone before the search gained only 0.3 s more on average, and was left out.

**Streams that resume on an old route.** In 120 simulated runs, a stream resumed on a replaced route 8 times, 0.5 to 1.4 s after routing had changed, and left it within 3 s. The news of the move was still on its way home, or the stream was waiting for fences.
Its old path was reserved, so no group was overloaded. The overload of 3.25 s among 600 real relays was not reproduced, and its record is lost.

**A stall on a whole route.** Four evenings of 150 relays had outages, and one broke promises: `faults` with seed 8301 and 70 streams, in which 13 stalls outlasted 10 s after a hub's restart.
One was traced. Routes to the hub's dead term went on circulating, ever longer, and the restarted hub itself joined that zone. It took office 3.6 s after its restart, and the others left the dead zone up to 8 s after it. Each step voided the stream's permits.
A relay that hears of a zone under its own name could declare that term ended, if it took care of second boxes. That was not built. Whether the stall that was seen earlier had this cause is not known.

**Fresh chaos.**

| first seed | runs | wrong | late |
| --- | --- | --- | --- |
| 93000000 | 2,524 | 6 | 3 |
| 94000000, after the first cause was mended | 1,208 | 1 | 3 |

- Four runs reported a recovered stream with no rank as preempted, while it only queued. That is mended.
- In 93002392 a start was refused for the sake of others that were waiting for fences. Their home then lost its disk, and they were refused too. Saving their rank before the wait made the home drop them, so the cause is open, although that seed now passes.
- In 93002507 and 94000112, a relay lost its disk while it had no neighbour in reach. It listed its streams later than the audit expects, or never. The audit was written for radios that list dead links, and has not been changed.
