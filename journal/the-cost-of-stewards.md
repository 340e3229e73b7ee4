# The cost of stewards

**Problem.** The core with stewards worked, but had not been measured. On an `evening` of 150 relays (seed 5) the mean relay sent 7.0 kbps, against an aim of 3.
`experiments/control-traffic/census.py` counts a simulated run's steps, datagrams and bytes by kind. It showed that pulses, their copies and their acknowledgements were 8 of 13 datagrams a second.

**The floor.** The mean relay has about 0.6 busy outgoing links. Their heartbeats are 2.6 datagrams of 35 bytes a second, or 0.7 kbps. Meeting the neighbours and copying ledgers at a start
adds 0.5 kbps to a run of 150 s. The scenario's readings wake a relay 4.7 times a second whatever the protocol does.

| after | datagrams a second | kbps | the busiest relay's | steps a second | picture |
| --- | --- | --- | --- | --- | --- |
| nothing | 13.4 | 6.96 | 127 | 20.9 | 0.974 |
| pulses in heartbeats, and no suspicions | 8.5 | 4.78 | 80 | 15.4 | 0.977 |
| acknowledgements and lazy changes ride along; fewer copies at a first meeting | 8.7 | 7.01 | 65 | 15.0 | 0.976 |
| a steward announces the end of its term | 7.5 | 4.51 | 61 | 13.4 | 0.980 |

Each row is one run. The allocator changed between rows too, so the picture shows only that nothing was lost. The third run met the storm that is described below, which hides its own gain of about 0.3 kbps.

## Pulses

| option | why not |
| --- | --- |
| A timestamp for each route in every heartbeat | Bytes grow with the routes, of which a trunk has hundreds. |
| One age for the whole link | Short routes share the fate of long ones, and on a ring of streams the age never stops growing. |
| Leave a silent hop out once its flows are suspected | A heartbeat would count only with a complete mirror, and each lost heartbeat would still step every flow on the link twice. |
| Set each relay's phase from its upstream neighbour's | It needs a margin for jitter at each hop, and has no answer for streams in both directions. |
| **An age for each depth, with silent relays named apart** | Chosen. The others were rejected on paper. |

A heartbeat that is nearly due follows the next hop's at once, so a chain falls into step by itself. The lease is now exact for each route, which made suspicions needless, and they were deleted.
A double fault is therefore reported at 2.98 s on the slowest paths, a little later than before, and within the same promise.

What failed on the way:

- Copies chosen only by the time left of the lease stalled 2 of 80 runs at 25% loss on eight slow hops. With more copies for 5 s after a loss, none of 160 stalled.
- A starved relay at first excused only evidence that was still fresh, and no named relay. Streams stalled as soon as every step took 0.3 s. It now excuses everything, and the home alone refuses to revive an ended lease on its own excuse.
- Three heartbeats took exactly the timeout, so an outage of 0.7 s broke a path or not by jitter. The old pulses had hidden that. Heartbeats now go 15 ms early.

## Two storms

**Path hunting.** When a steward left office, its members tried ever longer routes through each other, and sent all their mail again at each change: 1,500 times in three seconds, in a run with no fault.
The end of a term is now announced, and mail is sent again at most every 0.15 s. A steward that crashes can still set off the hunt, though not so much mail.
The election behind it began with one lost acknowledgement of an urgent letter, which caused a flood and a search. Such acknowledgements now go at once, in the copies of a prompt change.

**Lossy air.** At 30% loss, late mail set off searches, and ten relays sent 14.5 datagrams a second each. Stretching the waits for mail by the transport's allowance for loss gave 10 to 14.
The receiving end of a link gets half as many heartbeats, and so had earned no allowance. Counting its lapses twice gave 7.3, and 7.9 to 11.0 on six other seeds.

## The gateway

`python -m benchmarks.gateway 3000 --rate 300 --churn 20`, on four shared cores and before the change below, took 38% of a core when steady and 84% with 50 starts a second.
The cost follows grants, of which there were 110 and 380 a second, and not streams. In the samples, plans took 26 to 39%, steps of flows 20%, sessions 13 to 20% and deflation up to 5%.
No single function took more than 5%, so only fewer changes of layer can bring it near a sixth of a core.

So a steward that is behind, or whose neighbour is, changes prices and shares out upper layers only once in 24 turns. Cuts, starts and preemptions do not wait. Its gain by itself was not measured.
With it, a sixth of a core (`--share 0.167`) took 1,000 streams at 30 starts a second, half of them within 4 s and 99% within 11.5 s, and ran them all. 
With 3,000 at 50 a second it collapsed: there were 4,384 stalls, and 40 streams ran 85 s after the last arrival. The cause has not been traced.

Starved relays also refused starts that fitted. A relay that started afresh forgot that it was behind, and its neighbours took its unfinished handshakes for silence, so a break beside it counted as real.
Both now count as a lack of processor time, and a start whose lease has ended with no reported break is told to ask again.

## On real processes

`airfare emulate` of the full valleys, with seed 11 on 32 cores, one run each. No promise was broken. The aims are in brackets.

| | picture | mean processor, % | busiest | mean kbps | busiest | syncs a minute | slowest 1% of starts |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `evening` | 0.980 | 0.66 (0.4) | 10 (4) | 4.6 (3) | 101 (60) | 11.6 (6) | 4.6 s (3.6) |
| `thousand` | 0.960 | 0.86 (0.8) | 14 | 9.0 | 167 | 20 | 4.65 s (4.5) |
| `peak` | 0.978 | 1.74 (1.5) | 35 (30) | 12.9 | 275 | 50 | 4.1 s (2) |

These count from the launch. With 150 relays and no streams, that alone took 0.12 s of processor and 21 syncs a relay, which would be 0.08% and 8 a minute of an `evening`.

## Not built

- **Readings with slack in roomy groups** would save up to 0.7 kbps. A start that fills a group at once would be judged on a stale capacity, and could be refused wrongly. Rises in roomy groups only wait for a heartbeat.
- **Single copies of prompt changes at low loss** would save about 1 kbps. About 30 such datagrams lie on a start's way, so at 1% loss a quarter of all starts would take 0.6 s longer.
- **Ids of 32 bits in letters** would save about 0.15 kbps, and safety would then rest on the absence of a clash.
