# One dead replica after a power cut stalled all of a gateway's streams

**Found by** the estimate that came with [the fix for two old images](two-old-images-outvoted-an-absent-replica.md).

**How it showed.** If each neighbour stays dead one time in ten, 41% of power cuts left a home with five replicas waiting.

**The cause.** A commit was on three disks. Two may be old images, so the third had to be heard.

**The fix.** A home with seven or more live neighbours commits on itself and four of seven. Three of those five disks are enough, so two replicas can stay dead. The same estimate gives 2.6%. Three replicas can still die at once beside a running home.
In `airfare generate evening`, 300 of 358 streams start at five gateways, with 14 to 22 neighbours each.

**What was tried.** [Three of five](../experiments/three-of-five.patch) gives 8% for homes with five neighbours. But three sudden deaths then stop all caps and stops: 51 of 200 stories of the model and 10 tests failed, two of those only because they expect the wait.

Senders' receipts and versions were judged on paper. An operator can stop a stream just after its follower's connection breaks, so neither shows that no later change exists. Replicas that never restarted already count.

**The cost.** Such a home sends each change to seven neighbours in place of five, and waits for the fourth in place of the second. A partition that leaves it two or three replicas now holds up caps and stops of old streams, and their resumption if it restarts meanwhile. A tester showed that on real relays.

**What is left.** Homes with up to six neighbours wait as before.

**The tests.** `tests/protocol/ledger/test_hubs.py`, and `Hub` in `verify/ledger`.

**The evening.** One simulated evening was run before and after this change and [the earlier saving of ranks](only-a-follower-saved-a-rank.md) together, so their shares are not known.

| | before | after |
| --- | --- | --- |
| median start | 2.03 s | 2.11 s |
| control traffic of a relay | 4.96 kbps | 5.24 kbps |
| syncs a minute, mean and busiest relay | 9.3, 136 | 9.8, 164 |
| picture | 0.982 | 0.982 |
