# Neighbours swamped a starved relay until it fell silent

**Found by** running the case of 8 ms in `tests/protocol/test_slow_relays.py` with other seeds.

**How it showed.** Among 60 relays that take 8 ms for every event, the busiest relay's steps grew to 1.3 s, and streams stalled on whole routes.

**The cause.** Counting what each long step read showed two loops that fed themselves.

- Once its heartbeats were late, every neighbour probed it. Those polls were up to a third of its input, and each needed an answer.
- Taking datagrams in used up the step's slice, so it read only the newest of each neighbour. It then reported the older ones as lost, and got them all again: up to 118 datagrams of letters in one step, with 456 waiting.

And with steps of 0.6 s, one lost heartbeat was a whole timeout.

**The fix.** A starved neighbour that sends heartbeats at every step is not probed. The backlog has a slice of its own, and no gap is reported while datagrams wait in it.
A relay that is behind says how long its steps take, and may be silent for three of them.

| seeds 1 to 8 | runs with a stall | longest step, s |
| --- | --- | --- |
| before | 1 | 1.27 |
| a slice for the backlog, with or without the rule for gaps | 3 | 3.09 |
| no probes of any starved neighbour | 1 | 1.54 |
| that, and no new batch for 0.7 s while one is unacknowledged (not kept) | 1 | 1.10 |
| that, and the rule for gaps | 0 | 0.60 |
| that, and the slice | 0 | 0.56 |
| both, and probes only where heartbeats are rarer, since a loss there needs them | 1 | 0.67 |
| **and the longer timeout** | **0** | 0.74 |

Late answers in those runs fell from 87 to about 15.

**The cost.** A relay that dies while its steps take over 0.35 s is missed up to 0.69 s later. A slow relay's step can be 50 ms longer.

**Still open.** After later changes, among them [more time in each step for offers and permits](a-slow-relays-run-depended-on-earlier-runs.md), seed 8 stalls again, with a step of 1.63 s. Seeds 1 to 7 do not. This is not traced.

**The test.** That case, now with seed 6 too.
