# The field's words

**Older entries in this journal, and the patches in `experiments/`, use the names in the left column.**

## The problem

The protocol had a glossary of 45 words, and many were private names for things that networking already has a name for. An engineer who
knows RSVP and OSPF had to learn that a "hold" is a reservation and a "board" is a link-state advertisement before reading anything else.
Some words also had two meanings. "Hold" was a reservation, a boolean of `Calm`, and a timer. "Replica" was both a neighbour's copy of a
transport table and a saved copy of a ledger. Fourteen class names were defined more than once in `protocol` and `model`, so a search for
`Phase` or `Report` found unrelated things.

Version 1.0 fixes the API's fields and the metrics' names, so this was the last cheap moment to change them.

## Words

| old | new | why |
| --- | --- | --- |
| hold, held | reservation, reserved | It is RSVP's word for capacity that a hop keeps for a flow. |
| bid | path price | Nobody bids: it is the sum of the prices on a path, as in the literature on network utility maximisation. |
| bidder | competitor | It is a stream that competes for a group's airtime, as a guard sees it. |
| toll | floor price | It is the least that a link charges. |
| board | (link-state) advertisement | It is what a router says of its own links, as in OSPF. |
| witness | replica | In consensus protocols a witness votes but stores no data. Ours store the data. |
| replica, of a ledger | copy | "Replica" now means the relay, and a copy is what it stores. |
| replica, of a feed | mirror | It is a neighbour's read-only copy of a transport table, and has no part in quorums. |
| shelf | stored ledger | It is one home's ledger on one disk. |
| signpost | redirect | It has no sessions, and only names the replicas to ask. |
| doubt, in doubt | suspicion, under suspicion | A failure detector suspects a node before it declares it dead. |
| calm | steady state, steady | It is the usual term for a system whose inputs have stopped changing. |
| steward | designated guard | Like OSPF's designated router, it is the one of several that acts for all. |
| ward | own stream | It is a stream for which this relay is the designated guard. |
| `Obstacle.RESERVED`, `RESERVED_S` | `EXPIRING`, `EXPIRY_WAIT_S` | The start waits for seats to expire, and "reserved" now has another meaning. |
| `Heard.STEADY` | `Heard.STABLE` | It describes hearing, and has nothing to do with steady state. |

In the API, `held_kbps` became `reserved_kbps`, `witnesses` became `replicas`, `doubts` became `suspicions`, and `doubted_s` became
`suspected_s`. The metrics `airfare_link_held_kbps` and `airfare_witnesses` became `airfare_link_reserved_kbps` and `airfare_replicas`.

## Classes that shared a name

No class name is now defined twice in the `airfare` package. Where a name is missing from the right column, one class has kept it.

| old | new |
| --- | --- |
| `Phase` | `RoundPhase`, `WriterPhase`, `SessionPhase`, `EstimatorPhase` |
| `Report` | `HopReport`, `LedgerReport` |
| `Source` | `PathSource`, `FactSource` |
| `Scene` | `GuardScene`, `PlannerScene` |
| `Listener` | `NeighbourListener`, `TransportListener`, `RadioListener` |
| `Group`, `Session`, in `model` | `GroupStatus`, `SessionStatus` |
| `Answer`, `Patience`, `Recall`, `Standing`, `State`, `Stream`, `View`, in `protocol` | `PollAnswer`, `RecoveryOptions`, `RecallRequest`, `MirrorStanding`, `PeerState`, `PlannedStream`, `DiskView` |
| `Echo`, `Flow`, `Gauge`, `Hop`, `Kind`, `Meter`, in `radio` | `BeaconEcho`, `PacketFlow`, `InterfaceGauge`, `RoutedHop`, `FrameKind`, `RateMeter` |
| `Peer`, `Plan`, `Probe`, `Reading`, `Route`, `Routing`, in `radio` | `PeerAddress`, `ShapingPlan`, `CapacityProbe`, `InterfaceReading`, `KernelRoute`, `ScriptedRouting` |
| `Feed` in `client`; `Route`, `Subscription` in `daemon`; `Demand`, `Usage` in `gate` | `GrantFeed`; `Endpoint`, `ServedSubscription`; `HouseholdDemand`, `HouseholdUsage` |

## What kept its name

- **Seat.** "Admitted minimum" is accurate, but the code also needs "empty seat", "vacated seat" and "seated", and it has no such forms.
- **Echo.** The field's word is acknowledgement, but the transport has its own `Ack`, and an echo says more: that the receiver has read its neighbours.
- **Wobble.** "Jitter" means variation in delay to a network engineer, and this is variation in capacity.
- **Grace, feed, lane, budget, guard, home, offer, deal and orphan** are plain enough. "Channel", the obvious word for a lane, already means a radio channel.
- **The figure `calm_share` and the preset `calm`** are public names in scorecards and on the command line.
- **The fault test `old-disk-and-empty-witnesses`.** Its name seeds its random numbers, so renaming it would have changed the test.
- **"Hold" in its everyday senses,** as in hold-down, "holds up" and a request that the origin holds.

## How it was done

One script made the whole change, so that it could be run again while the protocol was still being edited. It had one table for identifiers and another
for prose, and each applied only in the files where the word has the sense in question. Nothing on the wire or on disk changed, because both encode
fields by position. `airfare simulate` wrote byte-identical records before and after, on an evening, on a scenario with faults, and on a lumpy mesh.
