# The pulse that would have saved a lease went in one copy

**Found by** 22 simulated evenings of 80 to 160 relays, with varied maps, loads and losses of 2 to 5%.

**How it showed.** In one, with no fault and a loss of 5%, a stream of seven hops stalled for 2.75 s. The other 21 kept every promise.

**The cause.** Losses on later hops had left its lease under half a second. The next pulse was fresh, and a pulse's copies depended only on how long a lease it gives. So it went in one copy, which was lost, as was the next.

**The fix.** A pulse goes in all copies if the lease that it renews would end before a probe could make up for its loss.

| runs with a stall, of 200 | before | after |
| --- | --- | --- |
| seven hops of 170 ms begin to lose 20% | 6 | 0 |
| six begin to lose 25% | 5 | 0 |

That evening has no stall if the fix is switched on 4 s before it.

**The cost.** Three more copies on each later hop, after about two losses in a row on a long, slow route.

**Still open.** Eight such hops that begin to lose 40% stalled in 14 runs of 200, each because a hop's two probes went unanswered.
[Probing twice as often](sudden-loss-stalled-a-stream.md) leaves 3 by itself, and none together with this fix. It doubles the datagrams that each lost heartbeat costs on a slow hop, and went in later.

**The tests.** `test_a_fresh_pulse_goes_in_all_copies_if_the_lease_that_it_renews_is_about_to_end` in `tests/protocol/flows/test_leases.py`, and the case of seven hops in `test_pulses.py`.
