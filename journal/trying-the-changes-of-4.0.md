# Trying the changes of 4.0

A model that wrote none of these changes tried them on real processes, from the documents, and compared each find with commit `017e4e53`. The commits tried run from `07d8fe86` to `2d6bef27`.
Everything ran on four cores that other work shared, with a load of 45 to 110 on a machine of 32. So the times are pessimistic, and a late answer alone was not taken for a bug.

## What was run

| subject | method | amount | result |
| --- | --- | --- | --- |
| bad disks | Six clients start, cap, stop and read streams. The home is killed, and one disk is emptied, restored, garbled or loses its log. The home has a second disk, one replica or three. | 39,900 requests, of which 25,900 met a running home; 145 kills | Nothing was lost, and no version fell. |
| old stores | Ten relays of `017e4e53` write them. All are upgraded at once, or the gateway first. | 380 streams and 20 early stops, twice | All were whole. |
| revisions | Ten senders revise, cap and stop streams on three nearly full hops. | 2,330 requests, 6,600 grants, 14 kills | No grant left its ladder or cap, nobody was preempted, and the load stayed at 95% or less. |
| `make outside` | 38 runs that played to their end, with the seeds 41 to 43 | 36,800 requests, 338 faults | 21 kept every promise, 9 were only late, and 8 were called wrong (finds 9 to 12). Five more hung (find 8). |
| old programs | The examples of the old `api.md`, the old library and command, and eight old configurations | | All work. The old tutorial stops at `doctor`, which names `one_disk`. Today's tutorial passes. |
| arrival | Namespaces with NAT at either end, IPv6, 10% loss of TCP, lossy ARP, idle senders, paused and restarted relays, flushed rules, and firewalls that drop, limit or reject pings | 29 set-ups, 50 runs | Finds 2, 3, 4 and 6 |
| successors | Nine households at an origin, each capped or stopped at another moment, through a power cut that leaves a replica dead | 8 power cuts, and one with the library alone | Finds 5 and 7 |
| listings | Listings, summaries and scrapes beside 30 clients that start and stop streams | 12,200 changes, 636 reads | No stream was missing, repeated or out of date. |
| a busy gateway | 1,200 streams and 20,000 earlier ones, and then a crash | about 7,000 requests | The last stream was back after 3.6 s. An earlier study of `017e4e53` found 34 s. |
| a small gateway | A sixth of a core, 1,000 streams and 15,000 stops | 2 scrapes | They took 0.04 and 0.07 s, and nothing stalled. |
| slow routes | 7 hops of 150 or 180 ms and 8 of 175 ms, with 2 to 5% loss, and with pauses | 98 starts | None was refused, and no stream stayed at its base layer. See find 13. |

## Finds

| | what happened | in `017e4e53` | state |
| --- | --- | --- | --- |
| 1 | A lone gateway ran with `one_disk` for a while, and then got its second disk back. The stale disk overwrote the good one, and a confirmed start, cap and stop were lost. It took a second disk that was one write ahead, or a first store that had been copied. | no such feature | Fixed in `39d306a0`, and tried again. The copied store now waits for `--trust-disk`, as any restored only copy does. |
| 2 | A TCP stream that a firewall dropped stayed `active` for all of 40 s. Any small packet made its sender seem to be behind NAT, which hid the loss of its UDP too. | stalled in 5 s | Fixed in `3ef34c85`, and tried again |
| 3 | A viewer in a tail got every packet. Its router began to drop or limit pings, so its stream stalled for good, and its next start was refused. | served | Likewise |
| 4 | A viewer in a tail was switched off, and its router answered in its place. Its stream stayed `active` for 45 s with nothing arriving. | the same | Likewise. It now stalls in 4 to 26 s. |
| 5 | An operator's confirmed cap on a successor was dropped when `--trust-disk` ended the wait. | no such feature | Fixed in `0ffaf931` and `933a4f3e`, and tried again at the origin. The relay still lists the higher rate for 0.6 s, which is a known issue. |
| 6 | After the fix of 4, a router that rejected pings as "host unreachable" stalled a working stream for good. | served | Fixed in `2d6bef27`, and tried again. One narrower case is a known issue. |
| 7 | While a replica was dead, a capped household got a stream with no cap, if the origin had restarted or its successor was stopped. | the same after a restart | Fixed in `933a4f3e`, and tried again |
| 8 | The checks from outside of a lone gateway hung for want of `one_disk`. That of two boxes hung too. | only that of two boxes | Fixed in `2ce6e015` and `3c0fe533`. All three play to their end. |
| 9 | `half-a-second-a-hop` called a refusal as `too_far` wrong. | kept | That step was removed in `7e55f21f`. |
| 10 | Three checks from outside expect other behaviour than the documents give. `start-asked-again-after-a-crash` and `start-followed-but-never-answered` see a stream preempted for an interrupted start that has its rank back. `households-at-an-origin` allows 25 s for what takes two minutes. | the same | Open |
| 11 | Two runs with lost disks had three preemptions of streams that fitted, at 81 to 93%. They ran on the first commit tried, with the cores overloaded. | not in one run | Not traced. Both were run again with the same seed on later commits, and had none. |
| 12 | With 44 relays on overloaded cores, one start of six was refused as `too_far` on a route of 1.40 s. With nine relays, 21 of 21 were admitted on such a route. | not run | Open |
| 13 | One hop of seven gained 0.6 s in one direction, so that the route took 1.69 s that way. Toward the home, streams fell to their base layers in 5 s, but five starts of five were admitted. Toward the viewer, nothing changed in 45 s. `transport.md` says that such starts are refused. | no such rule | Open |
| 14 | After a power cut of eight relays that emptied one disk, about 30 starts waited for 14 s, in 3 runs of 20. | in 0 runs of 7 | Open. So few runs cannot show that it is new. It may be the known wait behind a seat that was never admitted. |
| 15 | After an outage of over 30 s with every replica alive, senders start successors during the catch-up, and stop them at once. With 1,000 streams, the last was back after 3.4 s instead of 2.2 s. Nobody was preempted. | no such feature | Open |

Finds 1 to 3 and 5 came from two features meeting, each of which passed its own tests. The random faults found no lost change.

## Not tried

No run had real radios, a flowtable, two real disks, lost unsynced writes, wrong clocks, or the packages. Cuts were tried only by the fades within `make outside`. Its runs `one-fall-after-another` and `eighty-streams-through-a-fade` were stopped before their end, and `any-fault` was not run.
