# The journal

One entry for each design decision: what the problem was, what was tried, the numbers, and the wrong guesses. An entry is not rewritten when the code moves on, so
older ones use older names, and their figures are of the commits that they name. [experiments/](experiments/README.md) has the designs that lost.

## Read these first

| | decision |
| --- | --- |
| 1 | [One steward reads a neighbourhood's facts](stewards.md), and [replaced guards that all read them](choosing-the-core.md). |
| 2 | [Senders choose from prices](senders-decide.md), and a planner adds about half a point. |
| 3 | [A steward calls the roll](checking-the-stewards.md), so that two cannot give out the same airtime. |
| 4 | [A run of routers with no relay is one link](routers-with-no-relay.md), whose capacity is learned from delay. |
| 5 | [Preemption is a state that follows from ranks](preemption-is-a-state.md), so nothing about it is saved. |
| 6 | [An overloaded group is cut at once.](cutting-at-once.md) |
| 7 | [Prices, a planner and a short search](what-a-steward-decides.md) share out a zone's airtime. |
| 8 | [A stalled stream keeps its seat](seats.md) beyond the break. |
| 9 | [A silent neighbour's links are read at either end](reading-at-either-end.md), by any path. |
| 10 | [The ledger is facts that only grow](a-ledger-that-only-joins.md), so any two copies merge. |
| 11 | [Waiting is better than a wrong answer.](late-rather-than-wrong.md) |
| 12 | [A relay that falls behind slows down](slow-down-do-not-collapse.md), and does not collapse. |
| 13 | [Capacity is what keeps a link's queue short.](learning-capacity.md) |
| 14 | [Unused airtime is lent](lending-airtime.md) to the origin's streams. |
| 15 | [Households have shares, and no streams](households-pay-prices.md), and [the gate fails open](a-gate-that-fails-open.md). |
| 16 | [The kernel is asked where a stream's own packet would go.](following-the-packets.md) |
| 17 | [The origin swaps only segments that it has verified.](swapping-only-verified-segments.md) |
| 18 | [The audit works on step functions](an-audit-with-no-ticks.md), and shares no logic with the protocol. |
| 19 | [A saved fault waits for its cue](faults-with-cues.md), and not for a time. |

[results.md](results.md) has the latest figures.

## The bug round

| entry | question | answer |
| --- | --- | --- |
| [two-disks-are-never-worse-than-one](two-disks-are-never-worse-than-one.md) | How can one bad disk leave the other unharmed? | Each is judged by itself, and the relay runs from the good one. |
| [bookings-in-the-store](bookings-in-the-store.md) | Where do bookings and seats live? | In the store, with its checksums and both its disks. |
| [no-successors](no-successors.md) | What does `send` do while a replica is dead, and who owns a household's cap? | It waits. The relay owns the cap. |
| [waiting-in-place-of-the-ledgers-limits](waiting-in-place-of-the-ledgers-limits.md) | Can waiting replace the ledger's limits? | Some of them. See its attempts. |
| [seats-that-nobody-knows-of](seats-that-nobody-knows-of.md) | When can a start take a forgotten seat? | Only where no relay has a sign of the doubt. |
| [the-optimum-among-crowds](the-optimum-among-crowds.md) | Why did crowds miss the optimum? | See its causes. A few still do. |
| [a-plan-needs-only-the-file](a-plan-needs-only-the-file.md) | How does a plan hold whatever the routes? | A packet with no class is policed at its plan. |
| [one-share-for-each-household](one-share-for-each-household.md) | How does a household get one share, whatever it sends? | See its rules, and the reference that they are tested against. |
| [a-stall-needs-evidence](a-stall-needs-evidence.md) | When may a relay call a stream unshaped? | Only on evidence of that stream's own packets. |
| [the-hop-that-the-packets-take](the-hop-that-the-packets-take.md) | Where is a gap, or a shared cable, booked? | On the interface that the packets leave by. |
| [sweeping-crowds](sweeping-crowds.md) | What do thousands of fresh runs of chaos find? | See its table. |
| [changed-tests-of-the-bug-round](changed-tests-of-the-bug-round.md) | Which fault tests changed, and were any loosened? | See its review. |

## Toward 4.0

| entry | question | answer |
| --- | --- | --- |
| [only-one-history-confirms](only-one-history-confirms.md) | How can no two histories both confirm a cap? | An overridden stream takes no cap, and a takeover shuts the earlier run out. |
| [a-second-disk](a-second-disk.md) | What may a lone gateway confirm? | Only what is on two disks, unless its operator accepts one. |
| [a-recovery-costs-what-has-changed](a-recovery-costs-what-has-changed.md) | Why did a busy gateway take a minute to recover? | It resent whole ledgers, and opened every row in one step. |
| [a-gateway-that-recovers-in-time](a-gateway-that-recovers-in-time.md) | Where did a busy gateway's 10 to 20 s go? | To rows that it read six times, and to history ahead of live streams. |
| [collecting-garbage-in-steps](collecting-garbage-in-steps.md) | How can no collection stall a stream? | It looks at a batch at a time. |
| [successors](successors.md) | Must a viewer wait for a dead replica? | No. A new stream at the base layer exceeds no cap. |
| [redirecting-every-start](redirecting-every-start.md) | How is a late start told from a new one? | By a number, which a redirect gives it. |
| [revising-a-stream](revising-a-stream.md) | How does a stream change its ladder? | In place, judged as a start is. |
| [where-the-time-goes](where-the-time-goes.md) | Where does the time of a full-size evening go? | Mostly to waits: for fences, batches and elections. A dense town's return is the hard case. |
| [rises-without-a-wait](rises-without-a-wait.md) | Must every rise wait a second for fences? | No. A steward spends a tenth of each group at once, which gains 1 to 2 points of picture. |
| [a-rooftops-rules-in-the-lab](a-rooftops-rules-in-the-lab.md) | What do a rooftop's rules cost? | About a point of picture, and a second for each start. |
| [cutting-at-once](cutting-at-once.md) | What may wait in an overload? | No cut. The deadline comes before the exact rank. |
| [ranks-without-wall-clocks](ranks-without-wall-clocks.md) | What ranks starts? | A time that the mesh shares. |
| [a-queue-ordered-by-route](a-queue-ordered-by-route.md) | Why was the last start of a burst late? | Zones settled the queue one start at a time. |
| [quicker-queues](quicker-queues.md) | Can a queue of starts be settled in fewer rounds? | A backlog can, by about a second. Some seeds are still late. |
| [one-limit-for-slow-routes](one-limit-for-slow-routes.md) | What runs on a slow route? | No start, and only base layers. |
| [evidence-that-packets-arrive](evidence-that-packets-arrive.md) | What shows that an active stream arrives? | Each relay's counts, and the last relay's neighbour table. |
| [asking-for-a-missing-fact](asking-for-a-missing-fact.md) | What if a sender's address or a link's capacity is unknown? | The start is refused, with the remedy. |
| [no-guessed-base-layers](no-guessed-base-layers.md) | At what rate is an unknown segment booked? | At its own. |
| [households-pay-prices](households-pay-prices.md) | Should a household have a stream? | No. A class in each direction, whose share follows measured use, has replaced it. |
| [prices-between-relays](prices-between-relays.md) | How do households share air that several relays use? | Each radio keeps a price, and each path's sum goes back to the gate. One evening of five is worse than before. |
| [counting-each-link](counting-each-link.md) | How quickly can a relay with several neighbours measure an overload? | In about a second, from a tap that counts each link. First floods and later tries still cost base packets. |
| [room-for-households](room-for-households.md) | Why did films freeze beside a stream, and air idle under new downloads? | Upper layers now leave films and calls a fair share, and demands give notice of a download's descent. |
| [minimums-and-equal-shares](minimums-and-equal-shares.md) | From whom may a minimum take? | Only from a household that has filled an equal share in a trial. |
| [households-on-the-wrong-link](households-on-the-wrong-link.md) | How is a misfiled household found? | Its delay rises and falls with its real link's. |
| [calls-in-a-fade](calls-in-a-fade.md) | What keeps a call whole beside streams, floods and uploads? | Room from upper layers, and sure rates that fit the link. |
| [fades-behind-a-towers-relay](fades-behind-a-towers-relay.md) | How does a gateway learn of them? | From that relay's beacons. |
| [classes-for-thousands](classes-for-thousands.md) | When does a household get its classes? | Each when it has traffic. |
| [a-stated-tree](a-stated-tree.md) | How does one gateway tell a tower's queue from a sector's? | By which households wait. |
| [trying-the-new-gate](trying-the-new-gate.md) | What did the gate, the tree and their tools do for a new user? | Video gains in fades, and hardly when it is dry. It lists the faults that were found. |
| [a-history-in-blocks](a-history-in-blocks.md) | How does a year of 3,000 households fit in 1 GB? | In compressed blocks of 64, by the minute, the hour and the day. |
| [reading-the-radios](reading-the-radios.md) | When does a radio's own figure count? | Only where pings and idle airtime show nothing better. |
| [booking-a-meeting](booking-a-meeting.md) | How do late viewers get room without evicting a stream? | By a fixed limit on each link, from the moment of booking. |
| [deadlines-for-cuts](deadlines-for-cuts.md) | Why did overloads outlast 2 s? | Cuts depended on a steward, or on being just deep enough. Guards now keep the deadline too, at a cost in picture. |
| [ending-every-overload-in-time](ending-every-overload-in-time.md) | Why did the last overloads outlast 2 s? | Each deadline had an exception. The dearest came from counting a raise twice, so it could go at little cost. |
| [riding-out-short-silences](riding-out-short-silences.md) | Must a pause of a second stall a stream? | No. It falls to its base layer first. |
| [slow-relays-and-second-boxes](slow-relays-and-second-boxes.md) | Must a busy relay, or a second box of its name, stall its streams? | Seldom. Each stream has its own patience, a starved relay is probed less, and the box that carries streams keeps the name. |
| [the-ledgers-last-wrong-answers](the-ledgers-last-wrong-answers.md) | How does a confirmed stream keep its rank and its name? | Every saved start is admitted, and the earlier of two streams of one name is renamed. |
| [evidence-from-the-viewer](evidence-from-the-viewer.md) | What shows that a viewer that ignores pings gets its stream? | Its acknowledgements or reports. |
| [a-streams-own-evidence](a-streams-own-evidence.md) | What counts when routers and a stream's own packets disagree? | The stream's packets. A doubt leaves it its rate. |
| [remembering-classes](remembering-classes.md) | What holds packets that miss the firewall's rules? | A program in tc that recalls each flow's last class. |
| [no-stream-where-it-cannot-be-shaped](no-stream-where-it-cannot-be-shaped.md) | What if a relay cannot enforce a grant? | It does not carry the stream. |
| [a-class-where-the-stream-leaves](a-class-where-the-stream-leaves.md) | Why was a gateway with eight interfaces slow to recover? | Each stream had a class on all of them, and Linux adds a class more slowly the more there are. |
| [airtime-that-is-not-measured](airtime-that-is-not-measured.md) | What of floods that turn, unheard rivals and bridged fades? | A pace for the worst mix of links, a setting, and the receiver's byte counter. |
| [upward-queues-and-silences](upward-queues-and-silences.md) | Why did an upload or a silence cut downloads? | Both were taken for a queue toward the viewer. |
| [small-transactions](small-transactions.md) | Why did a small router run out of memory? | A set changed in one large transaction. |
| [tools-say-only-what-is-known](tools-say-only-what-is-known.md) | Why did the tools hide a full link? | Each worked out its figures by itself. |
| [which-wrong-answers-no-design-avoids](which-wrong-answers-no-design-avoids.md) | Which wrong answers are unavoidable? | Few, and only in part. It gives them the numbers W1 to W51, which other entries use, and lists the state of each. |
| [changed-tests-of-4.0](changed-tests-of-4.0.md) | Which fault tests changed, and are they as strict? | See its verdicts. |
| [trying-the-changes-of-4.0](trying-the-changes-of-4.0.md) | What did real processes show? | Fifteen finds, mostly where two features meet. |
| [trying-the-last-fixes-of-4.0](trying-the-last-fixes-of-4.0.md) | Did the last fixes break anything on real kernels? | No regression was shown. It lists seven finds, and the runs that prove nothing. |
| [the-outside-check-of-4.0](the-outside-check-of-4.0.md) | Does the final code keep its promises while real nodes fail under load? | No confirmed change was lost. One cause was wrong, and the 10 s are often missed on slow hops. |
| [the-last-late-cuts](the-last-late-cuts.md) | Why did a lost report or a dead steward still make an overload late? | Reports of falls were not repeated, and a stand-in waited for rivals. Two narrower cases are still late. |
| [nineteen-wrong-runs](nineteen-wrong-runs.md) | What were the wrong runs of chaos? | Some were bugs, which are mended, and some were the judge's own demands. Seven of 5,040 are still wrong, or six under the corrected judge. |
| [a-least-speed](a-least-speed.md) | What can a relay do that is too slow to cut in time? | It measures its speed, and refuses starts. One that slows down afterwards is still late. |
| [trying-unknown-air](trying-unknown-air.md) | How can a link's capacity be tried with no loss to a base layer? | With padding that is bounded by the queue, and with downloads that rise in confirmed steps. |
| [a-crowd-resumes-at-its-base-layers](a-crowd-resumes-at-its-base-layers.md) | Where does a busy gateway's recovery spend its time? | Partly on upper layers, which now wait. Three faults still take over 10 s. |
| [assumptions-against-their-documents](assumptions-against-their-documents.md) | Does the code assume what Linux, SNMP and LibreQoS document? | Not in four places, and a run on Debian 12 found a fifth. All are mended. |
| [an-operators-trial-of-4.0](an-operators-trial-of-4.0.md) | Can a stranger get the targets from the manual alone? | Most of them. A booking harms a neighbour's call. |

## Toward 2.0

| entry | question | answer |
| --- | --- | --- |
| [a-ledger-that-only-joins](a-ledger-that-only-joins.md) | How can copies of a ledger never conflict? | They hold facts that only grow, and quorums say only when the home may answer. |
| [breaking-the-ledger](breaking-the-ledger.md) | What did its model not cover? | Ten faults in timers, cloned disks and upgrades. |
| [a-simpler-api](a-simpler-api.md) | What must a sender know? | Six rules, with new names, receipts and redirects. |
| [a-store-that-knows-it-was-restored](a-store-that-knows-it-was-restored.md) | Can a disk tell that it is a backup? | Yes, unless it is an image of the whole device. |
| [reading-at-either-end](reading-at-either-end.md) | What is known of a silent relay's links? | All that their other ends know. |
| [limiting-the-floods](limiting-the-floods.md) | Why did inquiries swamp a lossy village? | Each relay counted only its own floods. |
| [long-identifiers-and-second-boxes](long-identifiers-and-second-boxes.md) | What replaces the handling of clashes? | Tags of 64 bits, and a second box that stands by. |
| [mends-of-the-deals](mends-of-the-deals.md) | Why did a steady gateway run out of memory, and stall streams? | The deals. Four mends of the 5% failed. |
| [faults-with-cues](faults-with-cues.md) | How does a saved fault keep its aim? | It waits for an event. |
| [what-the-redesigns-made-worse](what-the-redesigns-made-worse.md) | Which saved scenarios broke, and why? | See its list. |
| [a-gate-that-fails-open](a-gate-that-fails-open.md) | What does a household with no stream get? | A fair share, with no limit. |
| [a-long-run-against-no-shaper](a-long-run-against-no-shaper.md) | Is any household ever worse off than with no shaper? | `make soak` plays the same faults with airfare and without. |
| [traffic-that-nobody-reserved](traffic-that-nobody-reserved.md) | How are base layers kept from that traffic? | It yields when it makes them queue. |
| [rules-that-do-not-change](rules-that-do-not-change.md) | How does a grant change without rewriting the rules? | Fixed rules, and named maps. |
| [following-the-packets](following-the-packets.md) | Which way does a stream go? | The way that the kernel would send its packet. |
| [thirteen-real-setups](thirteen-real-setups.md) | Is that right on real meshes' layouts? | Yes, once it made no guess at marks and sources. |
| [reading-real-maps](reading-real-maps.md) | How is a published map read? | By its metric's scale, and saying what was guessed. |
| [swapping-only-verified-segments](swapping-only-verified-segments.md) | How can the origin steer players and never show a wrong picture? | It verifies both cuts of each swapped segment. |
| [checking-the-origin](checking-the-origin.md) | Did it still show one? | Yes, at late key frames and rotations, which are mended. |
| [tests-in-tiers](tests-in-tiers.md) | What can a newcomer run on two cores? | Two of three tiers. |
| [stewards](stewards.md) | Can one relay read a neighbourhood's facts, and fail safely? | Yes, if each zone only adds a permit, and a steward calls the roll. |
| [what-a-steward-decides](what-a-steward-decides.md) | How does a steward share its zone's airtime? | By prices, a planner and a short search. Each one's gain is measured. |
| [a-small-gateway](a-small-gateway.md) | What can a sixth of a core start? | 25 streams a second, with stewards. |
| [checking-the-stewards](checking-the-stewards.md) | Do their rules of safety hold in every order of events? | Within the models' bounds, after 14 counterexamples. |
| [the-cost-of-stewards](the-cost-of-stewards.md) | What do they cost, and what bounds it? | Heartbeats, mostly. |
| [faults-aimed-at-stewards](faults-aimed-at-stewards.md) | How does chaos find a steward's worst moments? | By ambushes, in a range of seeds of their own. |
| [what-chaos-found-in-the-stewards](what-chaos-found-in-the-stewards.md) | What did it find? | See its list. |
| [breaking-the-stewards](breaking-the-stewards.md) | What did chaos and the models miss? | See its list. |
| [stewards-on-wifi](stewards-on-wifi.md) | Why did they swamp a lossy village? | Elections and routes chased every loss. They are damped. |
| [tests-across-the-two-cores](tests-across-the-two-cores.md) | What did ported tests stop seeing? | Slow plans, among others. |
| [finishing-the-ledger](finishing-the-ledger.md) | What was still lost or wrong? | A stop at the upgrade, and five answers. |
| [what-a-home-costs](what-a-home-costs.md) | What does a busy home spend its time on? | Requests, syncs and the collector, now in batches. |
| [the-enforcer-by-netlink](the-enforcer-by-netlink.md) | How soon can a grant reach the kernel? | In about a millisecond. |
| [an-idle-roof-and-a-hub](an-idle-roof-and-a-hub.md) | Why was an idle relay busy? | It woke too often. |
| [fences-and-lanes](fences-and-lanes.md) | How are downloads kept from base layers before they do harm? | By a fence at each radio, and a queue for each household. |
| [five-holes-in-the-shaper](five-holes-in-the-shaper.md) | Where did those fences leak? | At a first stream and at slow links, among others. |
| [five-wrong-answers-at-the-edges](five-wrong-answers-at-the-edges.md) | What was still wrong in routes, channels and the origin? | See its list. |
| [choosing-the-core](choosing-the-core.md) | Which core ships? | The stewards, after fourteen more rules. |
| [plans-that-yield](plans-that-yield.md) | How does a slow steward keep its heartbeats? | Its plan is a coroutine. |
| [tails-and-long-routes](tails-and-long-routes.md) | How does a stream end beyond the last relay, or cross 16 hops? | By a link with one end, and leases that follow the delay. |
| [routers-with-no-relay](routers-with-no-relay.md) | How do relays find each other across plain routers? | By pings and signed greetings. |
| [choosing-paths-by-price](choosing-paths-by-price.md) | What does steering gain? | 8 to 34% on hubs, mostly by moves, and little in a valley. |
| [steering-packets-on-linux](steering-packets-on-linux.md) | How can a kernel follow a chosen path, with no lasting loop? | A mark for each next hop, the TTL in the key, and one lease. |
| [sending-viewers-to-the-cheaper-gateway](sending-viewers-to-the-cheaper-gateway.md) | How do two gateways share new viewers? | Each origin asks its relay for a quote. |
| [a-forecast-in-seconds](a-forecast-in-seconds.md) | How good is `airfare plan`? | Within about 2 points of the simulator, with 70 viewers or more. |
| [plans-for-households](plans-for-households.md) | Where does a household's ceiling hold? | In the kernel. [The gate's classes](households-pay-prices.md) have since replaced these rules. |
| [three-ways-past-a-fence](three-ways-past-a-fence.md) | How did downloads still cost base packets? | By small rises, slower links and false claims. |
| [a-gateway-on-linux](a-gateway-on-linux.md) | What can a sixth of a core start on Linux? | About 30 streams a second. |
| [firewalls-that-hide-a-path](firewalls-that-hide-a-path.md) | What if a firewall drops steered packets, or pings? | Its relay is steered around, and ARP vouches for a tail's router. |
| [unequal-shares-behind-a-learned-limit](unequal-shares-behind-a-learned-limit.md) | Why did equal downloads get 0.8 and 3.0 Mbps? | HTB sends a whole offloaded packet in each turn. |
| [vlc-in-a-fade](vlc-in-a-fade.md) | Why did live VLC fail the fade? | It freezes at each change of size. |
| [the-stewards-rarer-wrong-answers](the-stewards-rarer-wrong-answers.md) | What did thousands more chaos runs find? | Ten causes, and three faults of the judges. |
| [the-last-wrong-admissions-and-cuts](the-last-wrong-admissions-and-cuts.md) | Why were streams still squeezed in, or preempted needlessly? | Nine causes. One mend brought a bug of its own. |
| [what-is-left-of-the-optimum](what-is-left-of-the-optimum.md) | Why did utility stay low across zones? | Bargains counted layers that could never fit. |
| [pools-of-zones](pools-of-zones.md) | How do several stewards find the best whole layers? | They exchange their constraints, and each solves the whole. |
| [the-kick-off-on-real-relays](the-kick-off-on-real-relays.md) | Why was a real kick-off worse than a simulated one? | Thrifty plans were unfair to late viewers. |
| [counting-steered-packets](counting-steered-packets.md) | How does a relay know that steered packets arrive? | It counts them before and after its firewall. |
| [a-loan-that-lapsed](a-loan-that-lapsed.md) | Why did a download halve for a second? | A relay's grants and its stewards' reports were out of step. |
| [a-quicker-simulator](a-quicker-simulator.md) | Does a relay's cost grow with the mesh? | Hardly, from 500 relays to 8,000. |
| [a-region-on-several-machines](a-region-on-several-machines.md) | Do 8,000 relays, and every `ok`, survive a power cut? | Yes, but streams take 8 to 10 s to come back. |
| [upgrading-a-running-mesh-to-2.0](upgrading-a-running-mesh-to-2.0.md) | Does an upgrade under load lose anything? | No, and no household is held down if gates go first. |
| [changed-tests-of-2.0](changed-tests-of-2.0.md) | Which fault tests changed, and are they as strict? | See its verdicts. |
| [the-proved-limits-judged](the-proved-limits-judged.md) | Which "proved limits" are really proved? | Eleven stand, and thirteen are bugs. |
| [changed-tests-of-3.0](changed-tests-of-3.0.md) | Which loosened tests and checkers were restored? | See its verdicts. One allowance hid an overload and a stale rate. |

The entries below that describe the ledger, silent neighbours, the gate's light rate or the origin's guesses are replaced by these. [The changes of 1.1.0](the-changes-of-1.1.0.md) lists what that version mended.

## Sharing the air

| entry | question | answer | status |
| --- | --- | --- | --- |
| [the-price-law](the-price-law.md) | How does a price find its level under delay? | A multiplicative step on the marginal layer's worth, at a gain of 0.15. | current |
| [closing-in-on-the-optimum](closing-in-on-the-optimum.md) | Where does the evening's picture go? | Mostly to unused air. | its bound was beaten by the planner |
| [who-may-push-whom](who-may-push-whom.md) | When may a new layer push out a held one? | When it uses this group's air better. | replaced by the planner |
| [a-planner-and-a-grace](a-planner-and-a-grace.md) | Which changes of layer are worth making in fading air? | Those that pay for a switch and a soft barrier; and a slight overload may wait. | current, but for its grace |
| [one-deadline-for-an-overload](one-deadline-for-an-overload.md) | How long may a cut wait, if falls come in a row? | So long that a second cut still arrives within 2 s of the first fall. | current |
| [air-in-advance](air-in-advance.md) | Does a raise that needs no echo pay? | No: 0.1 point, for many more switches. | an experiment that lost |
| [what-bounds-the-picture](what-bounds-the-picture.md) | Where is the picture lost now, and what bounds the higher targets? | Guards heard of rises late, which is mended. The rest is the price of few switches and of the promises. | current |
| [raising-from-hop-to-hop](raising-from-hop-to-hop.md) | Must a raise go by way of the home? | No: limits travel both ways. | current |
| [coming-back-together](coming-back-together.md) | What happens to prices while streams are stalled? | They lie dormant. | current |
| [calms](calms.md) | How does a calm reach the last 5%? | By trades. | replaced by deals |
| [deals](deals.md) | The same. | Every home runs one search on the same claims. | current, but for its search |
| [deals-that-survive-a-wobble](deals-that-survive-a-wobble.md) | What if a calm's capacities wobble? | Guards publish a firm capacity; and one search replaces three. | current |
| [rivals](rivals.md) | What do prices with holds buy over simpler allocators? | See its table. | its model is replaced by policies on real relays |
| [senders-decide](senders-decide.md) | Can prices carry an evening by themselves? | Yes, if guards say which raises fit. The planner adds about half a point. | current |

## Real air

| entry | question | answer | status |
| --- | --- | --- | --- |
| [learning-capacity](learning-capacity.md) | What does a link really carry on an 802.11 MAC? | What keeps its queue short; neighbours cut together, and hold still in between. | current |
| [marks-and-wifi-queues](marks-and-wifi-queues.md) | Which Wi-Fi queue should each layer take? | Best effort, and background for upper layers while a queue backs up. | current |
| [choosing-rts](choosing-rts.md) | When should a radio use RTS/CTS? | When its receiver hears a relay that it does not. | current |
| [a-brake-for-fades](a-brake-for-fades.md) | Why did a fade cost seconds of base packets? | Capacity falls too slowly, so a link now sheds upper layers as its modulation slows. | current |
| [neighbours-at-the-edge-of-reach](neighbours-at-the-edge-of-reach.md) | Must a start wait for a neighbour that is barely heard? | Not if its signal is weak, its beacons are lost and no route needs it. | current |

## Safety

| entry | question | answer | status |
| --- | --- | --- | --- |
| [a-core-to-read](a-core-to-read.md) | How can a stranger change the core safely? | A pure kernel, policy behind two seams, and explicit life cycles. | current |
| [the-fields-words](the-fields-words.md) | What should things be called? | What a network engineer would call them. It has the table of old and new names. | current |
| [checking-the-kernel](checking-the-kernel.md) | How do we know that the kernel is right? | An explorer of the real functions, and mutants. | current |
| [the-hold-protocol](the-hold-protocol.md) | How do two guards not take the same air? | Budgets that are written, and then read. | current |
| [reading-idle-neighbours](reading-idle-neighbours.md) | May a read skip idle neighbours? | No. | current |
| [conflicts-that-change-hands](conflicts-that-change-hands.md) | What if hearing flickers? | Hold it down, and raise nothing while either end lacks a neighbour's advertisement. | current |
| [one-author-for-a-capacity](one-author-for-a-capacity.md) | Whose figure counts on a lopsided link? | Its guard's. | current |
| [finding-groups](finding-groups.md) | How does a guard learn its cliques? | From both ends' boards. | current |
| [preemption-is-a-state](preemption-is-a-state.md) | Who runs when base layers do not fit? | Those that fit in rank order; the others wait, and nothing is saved. | current |
| [base-layers-at-the-edge](base-layers-at-the-edge.md) | Who makes room for a base layer, and what keeps one from flapping? | The kernel; and a hold-down within the promised 10 s. | current |
| [seats](seats.md) | Who keeps a stalled stream's place? | Its flows, as orphans beyond the break. | current, but `busy` is no longer a refusal |
| [starts-in-a-queue](starts-in-a-queue.md) | How do competing starts take turns? | In one order, and taking no room while they wait. | current, but for unsaved starts and missed turns |
| [answers-in-time](answers-in-time.md) | Why were starts answered late after a fault? | They waited for seats that were not owed, and their waits began again at a restart. | current |
| [evicting-nobody-for-a-start](evicting-nobody-for-a-start.md) | May a start that is then refused evict a stream? | Pledges made it rare. | replaced: preemption is a state |
| [verdicts-that-come-late](verdicts-that-come-late.md) | What of a preemption that is saved too late? | A reprieve. | replaced: preemption is a state |
| [protocol-review](protocol-review.md) | What did a second reader of the first core find? | See its list. | history |
| [a-second-reading](a-second-reading.md) | And of the second core? | Nine bugs at the edges, and four cases that are not mended. | current |

## Faults and disks

| entry | question | answer | status |
| --- | --- | --- | --- |
| [doubts-ahead-of-a-break](doubts-ahead-of-a-break.md) | What if a relay dies with the news of a break? | A doubt has gone ahead. | current |
| [coming-back-in-time](coming-back-in-time.md) | How soon does a stalled stream run again? | After one round trip, plus about 0.3 s if a link mends, or up to 1.7 s if its home restarts. | current |
| [faults-in-a-row](faults-in-a-row.md) | Can any design stall in 3 s under every sequence of faults? | No. A pulse from end to end covers crashes, for a third more traffic. | current |
| [control-in-bad-air](control-in-bad-air.md) | How does control stay cheap when half of it is lost? | Timeouts and copies follow the measured delay and loss. | current |
| [a-relay-that-takes-work-for-a-pause](a-relay-that-takes-work-for-a-pause.md) | Why did a busy home restart itself for ever? | Its steps had no bound. | current |
| [slow-down-do-not-collapse](slow-down-do-not-collapse.md) | What does a relay do when it falls behind? | It and its neighbours send in turns, and raises wait. | current |
| [what-a-relay-spends](what-a-relay-spends.md) | Where do a relay's time and traffic go? | To waking, to plans that change nothing, and to claims. | current |
| [witnesses](witnesses.md) | How does an `ok` outlive a disk? | Copies on neighbours, and a fence. | partly replaced by the next |
| [dead-witnesses](dead-witnesses.md) | How does a home go on without them? | Majority writes, a wait for rollbacks, and senders who vouch. | current, but senders no longer vouch |
| [late-rather-than-wrong](late-rather-than-wrong.md) | What replaces the shortcuts that could give a wrong answer? | Waits with a bound, an id for each ledger, and "ask again" in place of `busy`. | current |
| [a-disk-that-cannot-be-written](a-disk-that-cannot-be-written.md) | Should a relay run on a full disk? | Yes, and say so. | current |

## Control traffic and cost

| entry | question | answer | status |
| --- | --- | --- | --- |
| [what-control-traffic-costs](what-control-traffic-costs.md) | Where do the bytes go? | See its tables. | figures of an old commit |
| [cost-as-the-valley-grows](cost-as-the-valley-grows.md) | Does a relay's cost grow with the mesh? | No. | figures of an old commit |
| [an-hour-of-churn](an-hour-of-churn.md) | Does a relay's memory grow? | No. | figures of an old commit |
| [finding-neighbours-without-a-counter](finding-neighbours-without-a-counter.md) | How does a radio find neighbours safely? | Beacons with a challenge. | current |

## Installing and upgrading

| entry | question | answer | status |
| --- | --- | --- | --- |
| [a-package](a-package.md) | How does a volunteer install a relay with no compiler or network? | Pinned wheels in a Debian package, and a set-up command that asks whether it is new. | current |
| [mixed-versions](mixed-versions.md) | What do relays of different versions do? | They agree on a format in the header. With none in common, each takes half of the air. | current |
| [a-strangers-first-install](a-strangers-first-install.md) | Can a new reader install it and find a fault from the docs alone? | Yes, but a hung routing daemon misled `airfare doctor`, and the log never said that a stream had resumed. | current |

## Senders and viewers

| entry | question | answer | status |
| --- | --- | --- | --- |
| [following-grants-over-http](following-grants-over-http.md) | How does a grant reach its sender in time? | On a connection that stays open, with signs of life; one for all of a sender's streams. | current |
| [enforcing-grants-with-tc](enforcing-grants-with-tc.md) | How is a grant enforced on marked UDP? | With `tc`. | partly replaced |
| [enforcing-any-stream](enforcing-any-stream.md) | How is TCP enforced, and beside CAKE? | nftables picks the class, and an IFB device makes room. | current |
| [a-gate-for-households](a-gate-for-households.md) | What about apps that never ask? | A gate asks for them, with a token base layer, and hurries their calls. | replaced: [households have no streams](households-pay-prices.md) |
| [a-mesh-that-carries-packets](a-mesh-that-carries-packets.md) | Is it better than equal shaping, on 802.11? | On a string with one gateway, no: about the same. | replaced by the next |
| [lending-airtime](lending-airtime.md) | How does it beat a tuned shaper at the viewer's screen? | A grant is a floor, and the rest is lent in airtime, to films before downloads. | current for the origin's streams, and replaced for households |
| [steering-real-players](steering-real-players.md) | How does a stock player follow a grant? | By the pace of its segments. | current |
| [serving-any-player](serving-any-player.md) | How do seven players survive fades and outages? | The origin holds their requests, and chooses for those that will not. | current |
| [one-copy-of-a-channel](one-copy-of-a-channel.md) | How does a village watch one live channel? | From an origin of its own. | partly replaced by the next |
| [the-origin-on-real-paths](the-origin-on-real-paths.md) | What does the origin need on long paths, and in front of other servers? | It chooses renditions for more players, gives each household one stream, and lets a village serve its own manifests. | current |
| [gstreamer-and-the-last-freezes](gstreamer-and-the-last-freezes.md) | Why did GStreamer give up in a blackout, and why did players still freeze? | It parsed a second copy of a segment as the rest of the first, so the origin makes it skip ahead. Villages read ahead, the pacer pauses after a cut, and the kernel may not send its credit in a burst. | current |

## The lab, and what it measured

| entry | question | answer | status |
| --- | --- | --- | --- |
| [the-rooftops-paths-in-the-lab](the-rooftops-paths-in-the-lab.md) | What did the lab hide? | Addresses, lopsided links, and the time that computing takes. | current |
| [an-audit-with-no-ticks](an-audit-with-no-ticks.md) | How is "at no instant" checked? | On step functions, exactly. | current |
| [one-record-on-any-number-of-cores](one-record-on-any-number-of-cores.md) | How is a simulation both quick and repeatable? | Lock step, one hop delay at a time. | current |
| [air-without-a-central-process](air-without-a-central-process.md) | Who delays the emulator's datagrams? | Their receivers. | current |
| [keeping-time-with-a-thousand-processes](keeping-time-with-a-thousand-processes.md) | How does the launcher stay on time? | See its list. | current |
| [the-live-map](the-live-map.md) | How does a page show 1,000 relays? | One canvas, and a server that only polls. | its polling and its optimum are replaced |
| [a-map-of-a-real-mesh](a-map-of-a-real-mesh.md) | How is a mesh watched across its own radio links? | By following neighbours from one address, within a budget of traffic. | current |
| [what-chaos-found](what-chaos-found.md) | What did faults at the worst moments find? | See its list. | history |
| [reading-all-but-the-protocol](reading-all-but-the-protocol.md) | What did a reader of the daemon and the client find? | See its list. | history |
| [independent-check](independent-check.md) | Do the promises hold for a real client? | See its rounds. | current |
| [promise-list](promise-list.md) | Which run checks each promise? | See its tables. | verdicts of an old commit |
| [sixteen-machines](sixteen-machines.md) | Does it hold on real machines? | It did, with a power cut and a partition. A rehearsal answered two starts late. | current |
| [results](results.md) | How does it score on the reference valleys? | See its tables. | current |

## Bugs

[One table](the-known-bugs-of-2.0.md) says what became of each known bug of 2.0.0, and [another](changed-tests-of-3.0.md) reviews the tests that changed since. [Steering is left out](leaving-steering-out.md).
[bugs/](bugs/README.md) has a report of each bug: how it showed, its cause, and the fix or the attempts that failed.
[What a router cannot know](what-a-router-cannot-know.md) argues which of the routers' bugs are physics, and [what two boxes cannot know](what-two-boxes-cannot-know.md) does the same for the ledger.
