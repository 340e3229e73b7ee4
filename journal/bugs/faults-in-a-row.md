# Pauses or crashes in a row put off a stall

**Found by** the survey of `60a44b9`, which listed it as already known. Who first saw it is not recorded.

**How it showed.** Eight crashes in a row on one path were reported after 5.6 s, brief pauses of each relay after 4.3 s, and two pauses of the home after 3.25 s (chaos seed 1630001409 with `--policy silent`).
A preempted stream could also stay `preempted` on a broken route, since suspicions are sent only for streams that run.

**Cause.** News of a break travels hop by hop, and each fault on its way starts another timeout. A datagram that had waited through the home's pause also counted as a fresh sign of life.

**Fix.** Such a datagram no longer renews the allowance for pauses (`transport/liveness.py`). And the last relay of a route sends timestamped pulses, which renew the home's lease on it (`guarding/pulses.py`).
Counted from a fault that lasts, the stall now comes within 3 s.

**Tried.** A pulse for each stream. It stalled streams on a slow relay that had 400 of them, and would have stalled a stream for good behind a relay that was rolled back. So streams share their route's pulses, and
a relay withdraws a pulse that it can no longer pass on. That still stalled a stream when all its relays became slow together, so a starved relay now asks for 1.05 s more at once.
A real home on 30% of a core then stalled 22 streams in one run of eight, probably because pulses waited in its backlog. So time in a backlog no longer counts.
Pulses also hid lost heartbeats, so a link that lost half of its datagrams earned too little patience. A lost heartbeat now counts even if other datagrams fill its gap.

**Cost.** Control traffic rose by 38% in the first minute of an `evening` of 150 relays, and the busiest home's processor time by about a quarter. With 1,000 streams at one gateway it rose by 2%. Each figure is of one run.
A route through a relay of release 1.0.0 has no lease.

**A second reader** compared runs with and without pulses, and found [stalls on whole routes](a-lease-ends-on-a-whole-route.md), and [a late one](a-hops-spare-time-goes-stale.md).

[A crash just after a pause](a-crash-just-after-a-pause.md) was mended later.

**Beside starved relays.** Each of them, and each of their neighbours, used to add 1.05 s to the lease for as long as it took long turns, which is seconds after its processor is back. Crashes in a row then took 3.95 s.
Now only a relay whose own steps are long excuses a pulse, and only its delay so far. That case takes 2.97 s. Of 168 runs among slow relays, 31 had a needless stall, against 30.

While the relays are still slow it takes 4.5 s, and no design can avoid both that and needless stalls. Take eight hops of 0.18 s whose relays begin to take 0.3 s for a step.
Word from the last relay then needs over 3 s to reach the home. So after 3 s the home has heard the same whether that relay died at once or runs on, and must stall the stream in the first case only.
With steps of 0.15 s the word takes about 3 s, so a tighter allowance might gain a little there. None that we tried did.

**Tests.** `tests/protocol/test_late_stalls.py` and `test_pulses.py`, and the run above among the past failures.
