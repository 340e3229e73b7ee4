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

## A new reader, afterwards

An engineer who had never seen the project was given only the repository, after the renaming and the rewriting of the comments. They read the README,
`ARCHITECTURE.md`, `docs/protocol.md` and about half of `protocol/`, and explained a start, a fade and a restart, function by function.

They then made a sender wait 3 s before it steps up again after a step down. It took eight lines in `policy/buyer.py`. On two hops, with one link
dipping from 10 to 3 Mbps between 15 s and 17 s, the sender fell to 2 Mbps at 16.4 s under both rules. It was back at 4 Mbps at 17.7 s under the old
rule, and at 20.1 s under the new one. The audit passed both runs, and the change was then reverted.

The aim was that such a reader would meet no word that they had to guess. **That aim was missed**, mostly in the names of methods.

| what tripped them | what was mended |
| --- | --- |
| `ARCHITECTURE.md` followed a cut through the code, but not a start or a restart. | It now follows both. |
| One stream is an `Account`, a `Session`, a `Lease`, a `Flow` and a `Competitor`, and no page related the five. | `ARCHITECTURE.md` does. |
| The page on making a change points to `Policy`, which has no state and no clock, and is ignored on a steady path. | It now says which rules go in `Buyer`, and has a simulation of four lines to try one with. |
| `Policy.choose` subtracts a price from a slope, where the docs divide. | It now says that both are logarithms. |
| The glossary gave "worth" one meaning, but a cut's worth involves no price. | The glossary and `cuts.Layer` give the second meaning. |
| `grace.py` said that thinning does not wait for the grace. That is true only above a load of 100%. | It and `docs/protocol.md` say so. |
| "Ladder", "3 layers", "epoch", "pause", "plan" and a claim's "room" were used before they were explained. | Each is explained where this reader met it, or replaced. |
| `rush`, `_rule`, `_catch_up`, `_on_news`, `_lay`, `_keep_up`, `live` and `scaled` had no docstrings, and their names did not say enough. | They have docstrings. |

Only comments and docs were changed, so these names in the code are still unclear:

- **Ask** is a message (`Flow.ask`) and a count of layers (`Flow.asked`, `FlowState.ask`). `Competitor.asked` is a different count.
- **Reserved** is a hop's report, the layers that a sender is granted (in `Buyer`), and a rate in kbps (in `OwnLink`).
- **Apply** is what a start does for admission (`Session._apply`), what a guard does with a ruling (`Guard._apply`), and what a sender does with a grant (`APPLY_S`).
- **Hops** is the length of a path in `Flow`, and the distance from the home in `Own`.
- **Patience** is a failure detector's extra wait, a home's wait for claims, and still the name of each variable that holds `RecoveryOptions`.
- **Lease** suggests something that expires, and it does not. **Competitor** suggests a rival's stream, and includes a guard's own.
- `sighted`, `whole`, `_vouch`, `_lay`, `rush`, `excuse` and `_is_our_own_word` cannot be understood from their names.

## A second renaming

Those names were then changed too, with the ones that four more new readers had to guess. The first of them listed 23 guesses, 16 names with two meanings and 4 mistakes in the docs. After those were mended, the second listed 9, 3 and 5.
A third then listed 5, 4 and 2, and a fourth 6, 4 and 3. Each explained a start, a fade and a restart, and changed a rule of policy. All that they listed is mended, but **no reader has yet got through without a guess**.

| old | new |
| --- | --- |
| `Lease`, `Terms.lease`, `Lease.tell` | `HeadEnd`, as in RSVP-TE; `Terms.path_id`; `send_ask` |
| `Flow.asked`, `FlowState.ask`, `Load.asked`; `Competitor.asked` | `requested`, so that "ask" is only the message; `needed` |
| `Patience`; variables called `patience`; `PATIENCE_S` | `LossAllowance`; `recovery_options`; `CLUSTER_WAIT_S` |
| `APPLY_S`; `Session._apply`, `_keep_up`, `_move`; `Guard._apply` | `SLOW_DOWN_S`; `_step_start`, `_step_admitted`, `_step_move`; `_apply_rulings` |
| `Flow.hops`, `Own.hops`; `OwnLink.reserved`, `reserved` in `Buyer` | `path_hops`, `hops_from_home`; `reserved_kbps`, `granted` |
| `rush`, `obey`, `_vouch`, `_lay`, `sighted`, `silences`, `live` | `plan_soon`, `apply_ruling`, `_reserve_at_destination`, `_join_guard`, `can_quote`, `stops_stream`, `has_demand` |
| `scaled`, `unscaled`; `worth` in a cut | `to_log_scale`, `from_log_scale`; `value` |
| `excuse`, `meet`, `tune`, `heads`, `on_reach` | `extend_timeouts`, `peer_named`, `set_channels`, `positions`, `on_reachability_changed` |
| `_believe`, `_is_hearsay`, `_take_in`, `_reshape`, `settle`, `weigh` | `_merge_copies`, `_is_redundant_copy`, `_store_facts`, `_update_exports`, `sum_up`, `update_load` |
| "spare", of a budget; of a ledger | slack; interim copy. "Spare" is now only airtime that can be lent. |
| `Policy.offers`, `writer.offer`; `Transit._follow`; `resume` and `abandon` after a pause | `limits`, `manifest_for`; `_sync_flow`; `take_over`, `fail_waiting_requests` |
| `SessionPhase.UNSAVED`, `Seats.firm`, `TIGHT` | `RELEASED`, `certain`, `NEARLY_FULL_LOAD` |

Three renamed fields keep their old names in `msgspec.field`, because the golden files of 1.0.0 record them, and those files must never change.

**What went wrong.** The first version of the script renamed both `ask` and `asked` to `requested` in one function, so that a link budgeted for its last flow only. The type checker passed it, and the first reader found it.
It also garbled two comments, which the fourth reader found. The script then checked that no two names of a function had merged. Records are the same before and after, on 48 chaos runs and two small valleys.

## One harness

`make packets`, `make players` and the tests in namespaces each had their own way to enter a namespace, to end a program with the run, to configure nginx, or to put a player in Chromium. They now share `airfare_lab/harness`.
Two parts stay separate, because they measure different things. `make players` watches an X screen, which works for VLC and GStreamer too. `make packets` logs frames from the page, because it needs each frame's rendition.
And `make players` delays packets on a plain wire, since its seven hops of 150 ms are emulated and not 802.11. The merge removed copies, but it did not make the code shorter.

## Sizes and measures

**Every budget for size was missed.** The figures are lines of Python, with blanks and comments. At `6a1825c` the roof is `src/airfare` without `lab/` and `video/`.
It then still included the commands of the lab and the origin, and the lab included the map.

| lines | `6a1825c` | now | budget |
| --- | --- | --- | --- |
| on a roof (`src/airfare`) | 16,460 | 19,204 | 15,500 |
| of which the protocol | 9,328 | 10,987 | 9,300 |
| the lab | 9,864 | 10,711 | 9,700 |
| the origin | 3,236 | 3,930 | |
| the map | in the lab | 840 | |
| all of `src` | 29,560 | 34,685 | 30,500 |

That column is of release 1.0.0. The fixes since then have added more: the roof has 19,944 lines, of which the protocol has 11,653; the lab has 10,840, the origin 3,925, and all of `src` 35,549.

| `protocol/` | `6a1825c` | now |
| --- | --- | --- |
| lines of code | 6,609 | 7,668 |
| decisions in 100 lines of code | 28.8 | 28.9 |
| assertions | 29 | 31 |
| rows of the glossary | 45 | 23 |
| class names that are defined twice or more | 10, or 14 with `model/` | 0, with `model/` too |

Lines of code leave out blanks, comments and docstrings. Decisions are counted in the syntax tree: one for each `if`, `elif`, conditional expression, `for`, `while`,
`except` and `case`, for each `for` and `if` of a comprehension, and for each `and` and `or`. At `6a1825c` that gives the same density as [the earlier count](a-core-to-read.md#the-measures).
The vocabulary is smaller, but the code is about a sixth longer and no less dense. Some of the glossary's rows moved into the figure of the counts of layers, or into the text.
