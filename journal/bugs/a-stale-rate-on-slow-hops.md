# A stale rate on slow hops

**Found by** a reviewer of the checkers, in simulation, once the audit stopped excusing `stale` on hops of over 180 ms.

These are the times for which a stream stays `active` after the last relay of its path has crashed, with no loss. The limit is 3 s.

| hops | 1 | 1 | 3 | 5 | 7 | 7 | 7 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| ms a hop | 600 | 900 | 400 | 400 | 200 | 250 | 400 |
| active for, s | 4.0 | 5.9 | 3.3 | 4.2 | under 3 | 3.2 | 5.0 |

On real processes, `make outside SEED=1 ARGS=harsh-air` had three stalls that were up to 0.24 s late, on hops of 300 ms with 20% loss. That was one run, on busy cores.

Chaos showed it too, with seeds 61600359, 72000684, 72002755, 72003897 and 81000379.

**Cause.** A pulse's age was understated in three ways. A slow hop made it *younger*, by five times the hop's excess, because the lease borrowed the failure detector's longer timeout.
Each lossy hop took off up to 1.5 s more. And a route of over 8 hops was taken to need 1.44 s at most, whatever had been measured.

**Fix.** One rule: a lease ends 3 s after its pulse set out. Each hop adds half of its measured round trip to the age, and nothing takes any off but a starved relay's steps. The field `delay_cs` of a pulse is gone.
A lease begins only with a pulse that leaves it 0.45 s, so a route that is too slow stays stalled and does not flap. A start on such a route, of over 2.5 s, is refused as `too_far`.
A hop is measured again when its pulses come late or early.

**Why no stream can run on a slower route.** On seven hops of 500 ms, nothing that happens at the last relay can reach the home within 3 s. Whenever the stream is active, the route may have been broken for longer than that.
The tests that demanded that such routes carry streams contradicted the expected failures, and are replaced.

**Cost.** Routes of over 2.5 s carry nothing. The dating assumes that a hop's quickest datagram upstream takes no more than half of its usual round trip.
Hops of 90 to 150 ms, and all hops of long routes, are polled every 20 s. On four quick hops that lose half their datagrams in bursts, a relay sends 11.4 datagrams a second, against 7.4.

**Tried.**

| step | result |
| --- | --- |
| No allowance for loss, and nothing else | On those four quick hops, 9 runs of 40 had a stall, against 0 of 120. |
| Urgent probes there, from the second lost heartbeat | 1 of 120, at 9.3 datagrams a second |
| From the first failed probe | 0 of 120. This is kept. |
| A relay counts 180 ms for each hop upstream of it, on 16 hops | It took the lease for lost and did not hurry its pulses, so 16 quick hops stalled. It now counts their share of 1.44 s. |
| Measuring only every 20 s | A route that had become quick again stayed stalled for over 20 s. |

**Tests.** Those of slow hops in `tests/protocol/test_breaks.py`, and of sixteen hops in `tests/protocol/flows/test_long_routes.py`.

**Chaos.** All five seeds pass. Of 400 runs from seed 81000000, one had a stale rate before, and none after. Seed 81000367 then left a start unanswered. It is the known case of a start that its home's crash interrupts, and that has no room afterwards.

**An evening.** One simulated run of 150 relays and 60 streams for 90 s kept every promise with no stall, before and after this fix with the extra probes. The picture went from 0.971 to 0.972, and control traffic from 23.9 to 25.6 kbps a relay.

**Still open.** A tester cut a hop one way behind queues of 1.5 s toward the home, and the stall came after 3.9 to 7.7 s, as before this fix. By reading, there are two causes. Half a round trip understates a queue that is all on one side.
And a pulse shows only that the way upstream works, so a failure downstream still waits for the far relay's timeout, which grows with the delay. Dating each pulse from a time of the upstream relay's that it echoes would mend both, and was not tried.

**An unfinished attempt** is [a patch](../experiments/leases-for-both-directions.patch) with three parts. A home tells a route's relays when its pulses arrive old, and they then beat faster both ways.
On such a route, a relay that misses a heartbeat from upstream names itself as a laggard. And pulses that stay late are forgiven only as far as the answer to a poll proves them younger.

| `active` after a cut in the stream's direction: the worst of five simulated runs at 3% loss | without | with the patch |
| --- | --- | --- |
| 2 hops of 600 ms | 5.8 s | 2.9 s |
| 7 hops of 345 ms | 4.7 s | 3.6 s |
| a queue toward the home grows to 1.5 s on the link that is cut | 6.1 s | 2.9 s |
| it grows to 3.5 s | 13.4 s | stalled before the cut |
| two queues of 1.5 s nearer the home, which stand from the start | 4.6 s | 4.3 s |

It is not merged. It fails `test_a_lease_begins_again_on_a_route_that_has_become_slower_for_good`, in which no poll is answered, and three cases of `test_a_sender_does_not_stall_itself_in_the_past_for_a_suspicion_that_has_long_stood`, which stall 0.2 s too early.
It has not run on real processes, and its cost in datagrams is not measured.

**A related report.** A tester on real processes saw a cut behind long queues told as `preempted` before `stalled`. 680 simulated cuts on slow hops and behind queues, without the patch, never showed that.
