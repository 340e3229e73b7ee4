# The journal

One entry for each design decision: what the problem was, what was tried, the numbers, and the wrong guesses. An entry is not rewritten when the code moves on, so
older ones use older names, and their figures are of the commits that they name. [experiments/](experiments/README.md) has the designs that lost.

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
| [a-gate-for-households](a-gate-for-households.md) | What about apps that never ask? | A gate asks for them, with a token base layer, and hurries their calls. | its light share and flat grants are replaced |
| [a-mesh-that-carries-packets](a-mesh-that-carries-packets.md) | Is it better than equal shaping, on 802.11? | On a string with one gateway, no: about the same. | replaced by the next |
| [lending-airtime](lending-airtime.md) | How does it beat a tuned shaper at the viewer's screen? | A grant is a floor, and the rest is lent in airtime, to films before downloads. | current |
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
| [sixteen-machines](sixteen-machines.md) | Does it hold on real machines? | It did, with a power cut and a partition. A rehearsal answered two starts late. | current |
| [results](results.md) | How does it score on the reference valleys? | See its tables. | current |

## Bugs

Each entry tells how a bug showed, its cause, the fix or the attempts that failed, and its test. [The known issues](../README.md#known-issues) say which are still open.
It also says who found the bug. "The survey of `60a44b9`" is the reading and testing of that commit, with which the work on 1.1.0 began.

- [In a half-upgraded mesh, a relay of 1.0.0 squeezes a start in after a power cut](bugs/1-0-0-squeezes-a-start-in-after-a-power-cut.md)
- [A backup from before the upgrade lost confirmed changes](bugs/a-backup-from-before-the-upgrade.md)
- [After a rollback, one old disk overruled its own later history](bugs/a-branch-dropped-by-a-rollback.md)
- [A broken body filled a server's memory](bugs/a-broken-body-fills-the-memory.md)
- [A camera with a new address had a grant that its packets did not get](bugs/a-camera-with-a-new-address.md)
- [A spare box's cap was lost after it had restarted 13 times](bugs/a-cap-after-thirteen-restarts.md)
- [The origin left a cap in place that it thought had failed](bugs/a-cap-that-the-origin-forgot.md)
- [A cap that waited for a dead replica kept a stream below the optimum](bugs/a-cap-that-waits-misses-the-optimum.md)
- [A cause named the wrong one of two relays with one hash](bugs/a-cause-names-the-wrong-relay.md)
- [A long chain of preempted streams resumes late](bugs/a-chain-of-preempted-streams.md)
- [The origin changed codec in the middle of a transport stream](bugs/a-change-of-codec-in-a-transport-stream.md)
- [A change of title could hang](bugs/a-change-of-title-hangs.md)
- [A clone stops the streams of an origin that is cut off](bugs/a-clone-that-is-cut-off.md)
- [A resume with a closed range got the rest of another rendition](bugs/a-closed-range-was-spliced.md)
- [A closing client gave up its stop while its home was catching up](bugs/a-closing-client-gave-up-its-stop.md)
- [A start was told `conflict` because of one that was then refused](bugs/a-conflict-with-a-start-that-was-refused.md)
- [An upgraded replica kept the copy that 1.0.0 had cut short](bugs/a-copy-stayed-as-1-0-0-had-left-it.md)
- [A start was squeezed in beside a relay that crashed just after a fade](bugs/a-crash-just-after-a-fade.md)
- [One flipped bit made a disk old](bugs/a-damaged-log.md)
- [A dead relay that was heard for a moment held up a start](bugs/a-dead-relay-heard-for-a-moment.md)
- [A dead relay held up every start near it for 43 s](bugs/a-dead-relay-held-up-every-start.md)
- [A restarted guard repaid its debt with a seat on a link that was down](bugs/a-debt-repaid-onto-a-link-that-is-down.md)
- [What a restarted relay owed stayed on its old channel](bugs/a-debt-stayed-on-the-old-channel.md)
- [A debt under an old tag](bugs/a-debt-under-an-old-tag.md)
- [A detour with no room costs a stream its air](bugs/a-detour-cost-a-stream-its-seats.md)
- [Utility dips just before a late start is admitted](bugs/a-dip-before-a-late-start.md)
- [Utility dips when a deal must change in a steady state](bugs/a-dip-when-a-deal-changes.md)
- [A copy of a disk from before its first boot lost every stream](bugs/a-disk-that-still-said-new.md)
- [A fade behind a paused relay reaches its sender late](bugs/a-fade-behind-a-pause.md)
- [A start was squeezed in after 20 s of loss, beside a link that had faded](bugs/a-fade-late-in-a-loss.md)
- [A start was squeezed in beside a link that had faded while its relays were down](bugs/a-fade-that-nobody-saw.md)
- [A start was squeezed in beside a link that had faded while its guard was away](bugs/a-fade-that-only-the-receiver-saw.md)
- [One false report disabled a home for good](bugs/a-false-incarnation.md)
- [A plain file waits for 15 s after a film of a low rate](bugs/a-file-waits-after-a-low-film.md)
- [A film in two codecs stayed at its lowest rendition](bugs/a-film-in-two-codecs-stayed-at-its-lowest.md)
- [A film with SD and HD in two sets was refused, or froze](bugs/a-film-in-two-sets-was-refused.md)
- [A film whose file was half zeros became half a title](bugs/a-film-that-was-half-zeros-became-a-title.md)
- [A film to a household's second address was not sure of its base layer](bugs/a-film-to-a-second-address.md)
- [A film waited for all of its subtitles](bugs/a-film-waited-for-its-subtitles.md)
- [A follower stayed ahead of its home once the absent copies were given up](bugs/a-follower-ahead-of-an-old-branch.md)
- [One follower stalled all of a restarted home's streams](bugs/a-follower-with-a-false-version.md)
- [A home believed the replicas that it had replaced](bugs/a-forced-change-of-replicas.md)
- [A household that was not on a stream's route could use its priority](bugs/a-forger-off-the-route.md)
- [Harmless power cuts pushed out the gap that mattered](bugs/a-gap-was-pushed-out.md)
- [A gate filled its relay's memory of stops](bugs/a-gate-fills-the-memory-of-stops.md)
- [A gate stopped a stream after 3 s, and not 15](bugs/a-gate-forgets-the-first-burst.md)
- [A restarted gate stopped its old streams one at a time](bugs/a-gate-stopped-its-old-streams-in-turn.md)
- [A group that does not exist](bugs/a-group-that-does-not-exist.md)
- [A large download was cut after a minute's outage](bugs/a-held-download-is-cut.md)
- [A home overwrites what its replacement has confirmed](bugs/a-home-overwrites-its-replacement.md)
- [A hop's spare time went stale, and put off a stall](bugs/a-hops-spare-time-goes-stale.md)
- [A household's limits could be passed](bugs/a-household-with-many-addresses.md)
- [A hub's streams stayed in doubt for good, although every neighbour was back](bugs/a-hub-stayed-in-doubt.md)
- [A hung disk raised no alert](bugs/a-hung-disk-raised-no-alert.md)
- [A replica with a hung disk blocked its home for good](bugs/a-hung-replica.md)
- [A joined recording with a clip of slides was refused](bugs/a-joined-clip-of-slides-was-refused.md)
- [A spare box's cap or stop was lost over a term that only the home still listed](bugs/a-kept-end-hid-a-stop.md)
- [A killed origin's streams kept their air](bugs/a-killed-origin-keeps-its-air.md)
- [A camera had no grant for up to 5 s after its LAN came back](bugs/a-lan-that-comes-back.md)
- [A late attempt brought back a start that was never committed](bugs/a-late-attempt-revived-a-start.md)
- [A crash was reported late after bad air had ended](bugs/a-late-stall-after-bad-air.md)
- [A voter that booted a few seconds late was outvoted](bugs/a-late-voter-was-not-awaited.md)
- [A Latin-1 name ended the origin](bugs/a-latin-1-name-ends-the-origin.md)
- [A layer had its film's average rate](bugs/a-layer-had-the-average-rate.md)
- [A lease ended on a whole route](bugs/a-lease-ends-on-a-whole-route.md)
- [A link that came back without its relay renewed a seat](bugs/a-link-came-back-without-its-relay.md)
- [A restarted relay took a link that had faded and gone down for one that had not faded](bugs/a-link-faded-and-went-down-during-a-restart.md)
- [A listing just after a restart kept a start waiting for minutes](bugs/a-listing-came-before-the-retry.md)
- [A live channel in two codecs changed its set](bugs/a-live-channel-changed-its-set.md)
- [A live manifest changed its number of tracks](bugs/a-live-manifest-changed-its-tracks.md)
- [The sound is early after a long dropout in a `.ts` recording](bugs/a-long-dropout-in-a-ts.md)
- [A history that had skipped far passed for a descendant of its rival](bugs/a-long-skip-passed-for-a-descendant.md)
- [A start that fitted was refused beside a neighbour that had long been starved](bugs/a-long-starved-neighbour-refuses-a-start.md)
- [A start was refused the moment that its lease ended](bugs/a-lost-pulse-refuses-a-start.md)
- [A stream that was stopped as lost went back into doubt](bugs/a-lost-stream-in-doubt-again.md)
- [A manifest could be too long for a datagram](bugs/a-manifest-that-did-not-fit.md)
- [A link that wobbles is planned below its lowest capacity](bugs/a-margin-below-a-wobble.md)
- [The largest merged session no longer fitted in a datagram](bugs/a-merged-session-outgrew-its-datagram.md)
- [A missed start did not return for a follower that shows no version](bugs/a-missed-start-needed-a-version.md)
- [A moving stream is its own rival](bugs/a-moving-stream-was-its-own-rival.md)
- [A neighbour's copy counted as read once its namesake's was](bugs/a-namesakes-copy-counts-as-read.md)
- [A neighbour in a crash loop keeps a stream from resuming](bugs/a-neighbour-in-a-crash-loop.md)
- [A GStreamer that was started again got an empty first segment](bugs/a-new-gstreamer-got-an-empty-segment.md)
- [A pause just after a restart abandoned confirmed streams](bugs/a-pause-counted-as-abandonment.md)
- [A slow reader that was paused got a rate that had lapsed](bugs/a-paused-reader-got-a-lapsed-rate.md)
- [A sender that was paused during its start applied an old grant](bugs/a-paused-sender-applied-an-old-answer.md)
- [A start that is then refused evicts a stream in a fade](bugs/a-pending-start-evicts-in-a-fade.md)
- [A stream that had just been started could not be listed while its home could save nothing](bugs/a-plain-start-could-not-be-listed.md)
- [A plan that takes over 1.05 s restarts its relay again and again](bugs/a-plan-that-outlasts-a-timeout.md)
- [A live playlist with tags before its first segment got 502](bugs/a-playlist-with-early-tags.md)
- [A preempted stream went on blaming a group that had room](bugs/a-preempted-stream-blamed-the-wrong-group.md)
- [A stream that is preempted on its new route has two seats in one group](bugs/a-preempted-stream-had-two-seats.md)
- [A pulse waited through two pauses](bugs/a-pulse-waited-through-two-pauses.md)
- [A quick restart in mid-path freed air that was still in use](bugs/a-quick-restart-frees-air-in-use.md)
- [Streams lost their marks behind a radio that rewrites MAC addresses](bugs/a-radio-that-rewrites-mac-addresses.md)
- [A stream is raised into the air of others just after a relay on their path restarts](bugs/a-raise-just-after-a-restart.md)
- [Two raises that crossed a fade were cut late](bugs/a-raise-that-crosses-a-fade.md)
- [A raise to a fifth layer waited behind downloads](bugs/a-raise-to-a-fifth-layer-waited-behind-downloads.md)
- [A random tag is rolled back](bugs/a-random-tag-is-rolled-back.md)
- [A recorded warning of a clash was believed](bugs/a-recorded-warning.md)
- [A recovered stream that nobody followed evicted another](bugs/a-recovered-start-evicts.md)
- [A recovered stream queues behind starts](bugs/a-recovered-stream-queues-behind-starts.md)
- [A recovered stream waited for its own seat](bugs/a-recovered-stream-waits-for-its-own-seat.md)
- [A refusal had the cause `restarted`](bugs/a-refusal-loses-its-cause.md)
- [A viewer who was refused again and again kept a steady mesh from its optimum](bugs/a-refused-viewer-cost-the-optimum.md)
- [A reload killed a relay that was starting](bugs/a-reload-killed-a-starting-relay.md)
- [A firewall reload left a home that was catching up without its table](bugs/a-reload-while-catching-up.md)
- [A renamed neighbour's old name stayed a voter](bugs/a-renamed-neighbour-stayed-a-voter.md)
- [A renamed neighbour was unreachable for 35 s](bugs/a-renamed-neighbour-was-unreachable.md)
- [A renamed only neighbour](bugs/a-renamed-only-neighbour.md)
- [A repeated start hid a follower](bugs/a-repeated-start-hid-a-follower.md)
- [A home overwrites a replacement that has dropped a gap](bugs/a-replacement-that-has-dropped-a-gap.md)
- [A rerouted stream overloaded the air beside an unheard relay](bugs/a-reroute-beside-unheard-layers.md)
- [A start was squeezed in beside a silent relay onto which a stream had been rerouted](bugs/a-reroute-onto-a-silent-rival.md)
- [Starts wait after a restart beside a link that has long been down](bugs/a-restart-by-a-long-dead-link.md)
- [The library disowned an acknowledged start](bugs/a-restarted-program-disowns-its-start.md)
- [A start that was brought back undid its own stop or cap](bugs/a-restored-start-undoes-a-stop.md)
- [A resumed download was spliced when the origin took it for another title's](bugs/a-resume-is-spliced-across-titles.md)
- [A resumed download was spliced from two renditions](bugs/a-resumed-download-is-spliced.md)
- [A resumed download could still be spliced](bugs/a-resumed-download-is-still-spliced.md)
- [A preempted stream resumes into the air of a silent rival](bugs/a-resumption-beside-a-silent-rival.md)
- [A retried start undid a stop that only an absent disk had](bugs/a-retry-after-abandonment.md)
- [A retry that two old disks had admitted ran for good](bugs/a-retry-ran-for-good.md)
- [One asker's stop came back with a replica, and ended another asker's stream](bugs/a-returning-stop-of-another-asker.md)
- [A stream that came back preempted a bystander that fitted](bugs/a-returning-stream-preempted-a-bystander.md)
- [A rival history from a rollback won while a second neighbour was down](bugs/a-rival-beside-a-dead-neighbour.md)
- [A rival that had been busy before forgot the last capacity of a link that was down](bugs/a-rival-forgot-the-capacity-of-a-link-that-is-down.md)
- [After a rollback to an unreleased build, a revived stream stays in doubt](bugs/a-rollback-awaits-a-follower.md)
- [The command for a rollback removed the origin and the map](bugs/a-rollback-removed-the-origin.md)
- [A home that is rolled back with many stops takes no start](bugs/a-rollback-with-many-stops.md)
- [A rooftop's own address divided its home](bugs/a-rooftops-address-divides-its-home.md)
- [A third link was left out beside a roster](bugs/a-roster-and-a-third-link.md)
- [A shortened roster hid an overload](bugs/a-roster-that-was-shortened.md)
- [A row of pauses prolonged a wait after it had ended](bugs/a-row-of-pauses-prolonged-a-wait.md)
- [A start was refused for a seat that was counted twice](bugs/a-seat-counted-twice.md)
- [A stream that was preempted long ago keeps a seat on the route that it leaves](bugs/a-seat-for-a-stream-long-preempted.md)
- [A second box with voters of its own](bugs/a-second-box-with-its-own-voters.md)
- [A second camera with no label was shown in place of the first](bugs/a-second-camera-with-no-label.md)
- [A third link's second fade in a loss was heeded late](bugs/a-second-fade-beside-an-unheard-relay.md)
- [A second screen name made many channels of one](bugs/a-second-screen-name-multiplies-a-channel.md)
- [A second screen took the first one's share](bugs/a-second-screen-takes-the-firsts-share.md)
- [A second start let the first into an unheard relay's upper layers](bugs/a-second-start-lifted-the-wait-for-unheard-layers.md)
- [The origin dropped a server's request for a password](bugs/a-servers-challenge-was-dropped.md)
- [A key whose URL is signed anew in each playlist got 404](bugs/a-signed-key-was-not-found.md)
- [A film broke off when its manifest's signed URL expired](bugs/a-signed-manifest-expired.md)
- [A relay that has skipped a release does not notice its old neighbour](bugs/a-skipped-release-goes-unnoticed.md)
- [Behind a slow server the first manifest took twice as long](bugs/a-slow-servers-first-manifest.md)
- [A slow stream's queue is longer than 0.1 s](bugs/a-slow-streams-long-queue.md)
- [A slow subscription stalled a new stream](bugs/a-slow-subscription-stalls-a-new-stream.md)
- [A spare box's abandonment stopped a stream that the home was serving](bugs/a-spare-abandoned-a-live-stream.md)
- [A stale copy ran a start that had been refused](bugs/a-stale-copy-ran-a-refused-start.md)
- [A stalled stream passed after a restart or a power cut](bugs/a-stalled-stream-passes-after-a-restart.md)
- [A start was admitted into an unheard relay's upper layers beside a third link](bugs/a-start-beside-unheard-layers-and-a-third-link.md)
- [A start that a power cut interrupted was late](bugs/a-start-in-a-power-cut-is-late.md)
- [A spare box's copy stopped a stream that had begun under release 1.0.0](bugs/a-start-of-1-0-0-has-no-date.md)
- [A start waited without end beside an idle relay that only others heard](bugs/a-start-waited-beside-an-idle-unheard-relay.md)
- [A start waited for ever beside a dead relay](bugs/a-start-waits-for-ever.md)
- [A refused start ran, because its number was given twice](bugs/a-starts-number-given-twice.md)
- [A stop of an abandoned stream was not merged](bugs/a-stop-of-an-abandoned-stream-was-not-merged.md)
- [A stop was undone by its stream's start](bugs/a-stop-that-was-not-saved.md)
- [A neighbour that no disk named undid later changes, and its own were never salvaged](bugs/a-stranger-outranked-the-home.md)
- [A running home took an overlooked copy for its successor's](bugs/a-stranger-passes-for-a-successor.md)
- [A stream that was admitted beyond its share was evicted](bugs/a-stream-beyond-its-share-was-evicted.md)
- [A stream stayed late after a cut](bugs/a-stream-stays-late-after-a-cut.md)
- [A stream that nobody followed lost its rank in a crash, however long it had run](bugs/a-stream-that-nobody-followed-lost-its-rank.md)
- [A sudden fade on 802.11 costs base packets](bugs/a-sudden-fade-on-wifi.md)
- [A sender kept its rate after its machine had been suspended](bugs/a-suspended-sender-keeps-its-rate.md)
- [A table outlived a rollback, and cleared base layers' marks](bugs/a-table-outlives-a-rollback.md)
- [A test that timed pytest's garbage collection](bugs/a-test-that-timed-the-collector.md)
- [A relay testified for a link that release 1.0.0 guards](bugs/a-testimony-for-the-older-release.md)
- [A start was admitted on a testimony from before it was sent](bugs/a-testimony-from-before-the-start.md)
- [A tiny base layer crashed the next relay](bugs/a-tiny-base-layer.md)
- [A title froze where its sound or its picture ended](bugs/a-title-froze-where-one-track-ended.md)
- [A link that carried only unicasts was given up after 40 s](bugs/a-twin-link-without-multicasts.md)
- [A home issued a version below one that its sender had seen](bugs/a-version-below-the-senders.md)
- [A village asked for its better copy before that was listed](bugs/a-village-asked-too-soon.md)
- [A village's origin came up, and ended the video of those who were watching](bugs/a-village-ended-the-video.md)
- [A village turned the town's answers into wrong ones](bugs/a-village-garbles-the-towns-answers.md)
- [A village played the earlier broadcast](bugs/a-village-plays-the-earlier-broadcast.md)
- [A village gave 502 once routing had withdrawn the path to its town](bugs/a-village-with-no-route-gave-502.md)
- [A void stream held its name after a merge](bugs/a-void-stream-held-its-name.md)
- [A home lost a quorum that it already had](bugs/a-vote-died-with-its-voter.md)
- [A cap that waited for a commit undid a later one](bugs/a-waiting-cap-lost-its-place.md)
- [A start took the air of a stream whose route was withdrawn for a moment](bugs/a-withdrawn-route-gives-up-its-seats.md)
- [A ledger that had been left behind overruled the backup that went on](bugs/an-abandoned-ledger-overruled-a-backup.md)
- [The origin took an abandoned stream for an operator's stop](bugs/an-abandoned-stream-passes-for-a-stop.md)
- [A spliced advert made a title of 25 hours](bugs/an-advert-passed-for-a-wrap.md)
- [A home with an empty disk issued a version that it had issued before](bugs/an-empty-disk-repeated-a-leap.md)
- [An ended lease began again on a dead route](bugs/an-ended-lease-began-again.md)
- [An H.264 ladder lost to a codec in which the origin cannot choose](bugs/an-h264-ladder-lost-to-another-codec.md)
- [An H.264 ladder was dropped if a dearer HEVC set came first](bugs/an-h264-ladder-was-dropped.md)
- [An idle home did not notice its pause](bugs/an-idle-home-missed-its-pause.md)
- [Two old disks that had missed a restart lost a stop, or undid a new cap](bugs/an-incarnation-used-twice.md)
- [One invalid name stalled all the streams of a client](bugs/an-invalid-name-stalled-a-client.md)
- [An offloaded burst loses its end](bugs/an-offloaded-burst-loses-its-end.md)
- [A home booked a title's old ladder after its bitrates had changed](bugs/an-old-ladder-was-booked.md)
- [An old stop ended a later stream with the very same request](bugs/an-old-stop-ends-a-later-stream.md)
- [A home whose only voter dies saves nothing](bugs/an-only-voter-died.md)
- [An outvoted voter undid later changes](bugs/an-outvoted-voter-won-later.md)
- [A start that was never answered evicted a stream](bugs/an-unanswered-start-evicts.md)
- [An admitted stream that fitted stayed stalled after its home's restart](bugs/an-unfollowed-stream-stays-stalled.md)
- [A follower of an unknown name waits for ten minutes](bugs/an-unknown-name-is-held.md)
- [A live segment that was not listed yet was garbled](bugs/an-unlisted-live-segment-was-garbled.md)
- [A screen got nothing at an unmanaged rate](bugs/an-unmanaged-screen-gets-nothing.md)
- [A home that is upgraded does not know which streams were followed](bugs/an-upgraded-home-forgets-its-followers.md)
- [Another picture passed for a rendition of the film](bugs/another-picture-passed-for-a-rendition.md)
- [The audit and chaos excused squeezed starts and evictions](bugs/audit-excused-evictions.md)
- [Busy links stayed far under the optimum](bugs/busy-links-miss-the-optimum.md)
- [Calls lost their priority while a gate's home had no room](bugs/calls-lost-their-place-at-a-full-home.md)
- [Calls waited behind downloads, and other traffic lost its 5%](bugs/calls-wait-behind-downloads.md)
- [A call waits while downloads start](bugs/calls-wait-while-downloads-start.md)
- [No cap was answered while caps kept coming](bugs/caps-in-a-row.md)
- [Chaos let a home excuse its own wait](bugs/chaos-believed-the-homes-voters.md)
- [The check from outside excused some breaches](bugs/checker-excuses.md)
- [The checkers excuse too much around a reroute](bugs/checkers-added-up-rivals.md)
- [Cloned origins stopped each other's streams](bugs/cloned-origins-stop-each-others-streams.md)
- [A guard took one group for two when a conflict changed hands](bugs/conflict-among-rivals.md)
- [A cut lost base packets behind a key frame](bugs/cut-lost-base-packets-behind-a-key-frame.md)
- [A stream that was cut off stayed active, and ended at the gateway](bugs/cut-off-stream-ended-at-the-gateway.md)
- [The search missed the optimum among long ladders](bugs/deals-among-long-ladders.md)
- [Starts waited for streams that were already back](bugs/debts-kept-starts-waiting.md)
- [`airfare doctor` reported dead idle neighbours as heard](bugs/doctor-heard-dead-idle-neighbours.md)
- [The doctor missed a relay that could not write](bugs/doctor-misses-a-failing-disk.md)
- [`airfare doctor` passed a relay that would not start, or did not shape](bugs/doctor-passed-a-relay-that-would-not-start.md)
- [A rollback made a stream of a placeholder, and the next upgrade brought old doubts back](bugs/doubts-across-a-rollback.md)
- [Downloads took a film's base layer at a later relay](bugs/downloads-took-a-films-base-layer.md)
- [A start evicted a stream after every disk near its link was lost](bugs/every-nearby-disk-lost.md)
- [Faint neighbours kept every start waiting in a village](bugs/faint-neighbours-stop-starts.md)
- [Pauses or crashes in a row put off a stall](bugs/faults-in-a-row.md)
- [ffmpeg bypasses a village if it opens a channel's DASH manifest at the town](bugs/ffmpeg-bypasses-a-village.md)
- [ffmpeg showed a side picture in place of the film](bugs/ffmpeg-showed-a-side-picture.md)
- [Some films filled the queue of upper layers](bugs/films-in-the-queue-of-upper-layers.md)
- [Films to one address share a queue at later relays](bugs/films-to-one-address-share-a-queue.md)
- [A household's flood of port 7401 took the relay's processor](bugs/flood-of-the-relays-port.md)
- [A start was refused although another client had just followed its stream](bugs/followed-and-then-refused.md)
- [A household behind an observing relay forged the base layer's mark](bugs/forged-marks-behind-an-observer.md)
- [Forged sources took the gate past its memory limit](bugs/forged-sources-filled-the-gate.md)
- [A start evicted a stream whose guard was away for a moment](bugs/forgotten-seats.md)
- [A full disk held households to the light rate](bugs/full-disk-held-households-back.md)
- [A film became garbage once the origin had lost track of its player](bugs/garbage-after-the-origin-forgot-a-player.md)
- [A gate ignored the order to stop](bugs/gate-ignored-its-stop.md)
- [A gate stopped an app's stream](bugs/gate-stopped-an-apps-stream.md)
- [After 300 s a home went on without its replicas, and overwrote them](bugs/going-on-without-the-replicas.md)
- [GStreamer died at a live manifest's refresh](bugs/gstreamer-died-at-a-refresh.md)
- [GStreamer was held to an earlier player's decision](bugs/gstreamer-was-held-to-an-old-decision.md)
- [A half-copied film became half a title](bugs/half-a-film-became-a-title.md)
- [`airfare ladder` published half a title](bugs/half-a-title.md)
- [Half an AVI, FLV or MXF file became half a title](bugs/half-an-avi-became-a-title.md)
- [Heartbeats and cuts queued behind starts](bugs/heartbeats-queued-behind-starts.md)
- [A stream was held to another's grant, or thinned with it](bugs/held-to-anothers-grant.md)
- [Homes that share a /64 were taken for one](bugs/homes-on-one-ipv6-prefix.md)
- [Honest viewers ran out of processor time](bugs/honest-viewers-ran-out-of-processor-time.md)
- [A huge number in a summary ended the map](bugs/huge-number-ends-the-map.md)
- [An interface that was made anew ended streams, or stayed deaf](bugs/interface-made-anew.md)
- [Junk datagrams stalled streams](bugs/junk-datagrams-stall-streams.md)
- [After 13 changes of channel, a link never carried a first stream](bugs/lanes-of-old-channels.md)
- [Four starts that are answered late](bugs/late-answers-to-starts.md)
- [An attempt that was given up undid a later cap](bugs/late-caps.md)
- [Chaos passed runs in which a start was late](bugs/late-starts-passed-chaos.md)
- [Upper layers wait behind downloads at a later relay](bugs/layers-behind-downloads.md)
- [A start that a crash interrupted got a misleading answer](bugs/listed-and-then-refused.md)
- [ffmpeg, mpv and villages stayed at the lowest rendition of ordinary live channels](bugs/live-channels-stayed-at-their-lowest.md)
- [A live segment changed its number](bugs/live-segments-change-their-numbers.md)
- [A relay whose plans outlasted a timeout never ran a stream again](bugs/long-plans-stalled-every-stream-for-good.md)
- [A lying relay could fill the map's memory](bugs/lying-relay-fills-the-maps-memory.md)
- [Many films wait long at a later relay](bugs/many-films-wait-at-a-later-relay.md)
- [A film with many subtitles lost most of them](bugs/many-subtitles-were-left-out.md)
- [Thousands of waiting caps are answered late](bugs/many-waiting-caps.md)
- [Marks are lost for some seconds when a bridged radio's address changes](bugs/marks-are-lost-when-a-radio-is-replaced.md)
- [Missing rules were neither reported nor made again](bugs/missing-rules.md)
- [A home that was killed just after it gained neighbours waited for a dead one](bugs/new-voters-had-no-vote.md)
- [A rival was raised too soon when the news of a restart was held up](bugs/news-of-a-restart-was-held-up.md)
- [nginx held a follower's grants back](bugs/nginx-held-grants-back.md)
- [The recipe for nginx counted all IPv4 homes as one](bugs/nginx-joins-ipv4-homes.md)
- [A player cannot seek in a plain `.ts` recording](bugs/no-seeking-in-a-plain-ts-file.md)
- [In DASH with no timeline, renditions that were cut differently passed for aligned](bugs/nominal-durations-hid-other-cuts.md)
- [A relay that was restarted to observe went on shaping](bugs/observer-kept-shaping.md)
- [A relay that was catching up kept the rules from before its crash](bugs/old-rules-while-catching-up.md)
- [One address filled the origin's memory](bugs/one-address-fills-the-origins-memory.md)
- [One address stalled every viewer](bugs/one-address-stalls-the-origin.md)
- [One household's ladder kept every stream running](bugs/one-ladder-ends-all-reviews.md)
- [One of two links died, and no stall was reported](bugs/one-of-two-links-died.md)
- [One sender disowned a start for which another had an `ok`](bugs/one-sender-disowned-anothers-ok.md)
- [One villager could freeze the village](bugs/one-villager-freezes-the-village.md)
- [One villager could take all of a village's channels](bugs/one-villager-takes-every-channel.md)
- [A link that failed one way was reported after 3.27 s](bugs/one-way-failure-stalls-late.md)
- [A change of rendition garbled a title with open GOPs](bugs/open-gops-were-garbled.md)
- [A group stayed overloaded while its capacity slid](bugs/overload-while-capacity-slides.md)
- [A cap that another had overtaken got 503](bugs/overtaken-caps-got-503.md)
- [Packets lost their marks while the rules changed](bugs/packets-lost-their-marks-while-rules-changed.md)
- [A stranger could pass for the sender of a layered stream](bugs/passing-for-a-sender.md)
- [A household's pings came back as control traffic](bugs/pings-went-first.md)
- [Some players give up in long outages (open)](bugs/players-give-up-in-long-outages.md)
- [A villager took all of the village's channels by reloading playlists](bugs/playlists-take-a-villages-channels.md)
- [A preempted stream was told `stalled` late](bugs/preempted-on-a-broken-path.md)
- [A film's byte ranges got 404 after the origin's restart](bugs/ranges-got-404-after-a-restart.md)
- [The read-only token could kill or stall a relay](bugs/read-only-token-stops-a-relay.md)
- [Recorded beacons kept two relays apart](bugs/recorded-beacons.md)
- [Starts that fitted were refused beside a starved relay, or in bad air](bugs/refused-for-a-short-silence.md)
- [A start was refused for a stream that had stopped 21 s before](bugs/refused-for-a-stream-that-had-long-stopped.md)
- [A viewer was refused for its own stream of the origin's earlier run](bugs/refused-for-its-own-old-stream.md)
- [A change of rendition skipped or repeated seconds](bugs/renditions-that-do-not-line-up.md)
- [Replayed polls were answered](bugs/replayed-polls.md)
- [The routes can misjudge a /64](bugs/routes-misjudge-a-64.md)
- [RTS/CTS stayed on after a restart](bugs/rts-stayed-on.md)
- [Saved prices were dropped before they could be used](bugs/saved-prices-are-dropped.md)
- [Saved prices never expired](bugs/saved-prices-never-expired.md)
- [Screens that had left took turns with the stream, while the real viewer waited](bugs/screens-that-left-took-turns.md)
- [A start took a stalled stream's air between a heal and the return of the routes](bugs/seats-lost-between-a-heal-and-the-routes.md)
- [A start took the air of a link that was down for a moment](bugs/seats-on-a-link-that-is-down.md)
- [`send` left its stream running when a proxy turned its WebSocket away](bugs/send-left-its-stream-behind-a-proxy.md)
- [`send` stopped another program's stream](bugs/send-stopped-anothers-stream.md)
- [Lost datagrams squeezed a start in](bugs/silent-neighbours.md)
- [A slow home stalled hundreds of streams on whole routes](bugs/slow-home-stalls-its-senders.md)
- [A flood of small packets took part of a film's base layer](bugs/small-packets-took-a-films-base-layer.md)
- [A title's sound was out of step with its picture](bugs/sound-out-of-step.md)
- [Deals were wrong above 4.3 Gbps](bugs/stakes-over-4-gbps.md)
- [Saved runs that flip between "in time" and a wait of 22 s](bugs/starts-that-are-late-after-an-outage.md)
- [Starved relays stall streams on whole routes](bugs/starved-relays.md)
- [A busy home forgot a stop after 16 s](bugs/stops-forgotten-early.md)
- [At a full home, stops of streams that never ran held up the rest](bugs/stops-that-clog-a-full-home.md)
- [A stranger could fill the log](bugs/stranger-fills-the-log.md)
- [A stranger with no token could take a relay's whole processor](bugs/stranger-takes-the-processor.md)
- [Of 3,000 streams that were closed at once, half were never stopped](bugs/streams-closed-at-once-are-not-stopped.md)
- [Starts were refused for streams that were counted twice](bugs/streams-counted-twice.md)
- [After a crash, one stream was shaped to another's grant](bugs/streams-swapped-classes-after-a-crash.md)
- [Subtitles kept a playlist past GStreamer's timeout](bugs/subtitles-outlasted-gstreamers-patience.md)
- [A home whose machine had been suspended resumed its sender on a dead path](bugs/suspended-machine.md)
- [The emulator hung on restarting a relay with a large old disk](bugs/the-emulator-cuts-a-large-order.md)
- [The gate kept its old settings](bugs/the-gate-kept-its-old-settings.md)
- [Just after a pause, `sender.grant` was a rate that had been withdrawn](bugs/the-grant-in-force-just-after-a-pause.md)
- [The largest ledger was never recovered, and takes too much memory](bugs/the-largest-ledger.md)
- [The library kept an active rate through a stall](bugs/the-library-keeps-a-stale-rate.md)
- [The map dropped the streams that a restarted home had yet to recover](bugs/the-map-dropped-streams-in-doubt.md)
- [Beside a dead relay, viewers were told that the origin cannot reach its own](bugs/the-origin-blamed-its-own-relay.md)
- [The origin hung as it ended](bugs/the-origin-hangs-as-it-ends.md)
- [The origin showed a private video, and a password](bugs/the-origin-shows-too-much.md)
- [A paced interface sends faster than its radio](bugs/the-pace-is-faster-than-the-radio.md)
- [The packager misreads a film's length, or finds none](bugs/the-packager-misreads-a-length.md)
- [The packager took the first sound track, and not the default](bugs/the-packager-took-the-first-sound.md)
- [The picture was late after a long still](bugs/the-picture-was-late-after-a-still.md)
- [Some players got the wrong language](bugs/the-wrong-language.md)
- [A moving stream is thinned to nothing, and never told](bugs/thinned-while-moving.md)
- [Three kinds of HLS title played from their server, and not through the origin](bugs/three-hls-titles-gave-no-picture.md)
- [Three chaos runs were late](bugs/three-late-chaos-runs.md)
- [Three kinds of recording were packed out of step](bugs/three-recordings-that-are-packed-out-of-step.md)
- [The files that take tokens could be read by all](bugs/token-files-readable.md)
- [A follower was told `stopped`, and the stream then ran](bugs/told-stopped-and-then-admitted.md)
- [A link in over 2,048 groups refused and preempted streams that fitted](bugs/too-many-groups.md)
- [What a home confirmed after `--trust-disk` was undone](bugs/trust-disk-began-no-branch.md)
- [`--trust-disk` was ignored on a damaged store without a word](bugs/trust-disk-on-a-damaged-store.md)
- [After twelve restarts, two histories could not be compared](bugs/twelve-restarts.md)
- [Two abandonments with one old disk undid a stop, and lost a start](bugs/two-abandonments.md)
- [Two boxes under one name misled their common neighbour](bugs/two-boxes-and-their-air.md)
- [Two boxes with one name](bugs/two-boxes-with-one-name.md)
- [Of two histories of a ledger, one was always lost](bugs/two-histories.md)
- [A home chose the wrong one of two ledgers](bugs/two-ledgers.md)
- [Two names with one hash](bugs/two-names-with-one-hash.md)
- [After two old disks, a retried start undoes its stop](bugs/two-old-disks-forget-a-stop.md)
- [Two old disks outvoted the right one](bugs/two-old-disks.md)
- [A proxy on two ports gives one address two streams](bugs/two-ports-give-two-streams.md)
- [A refusal takes just over 10 s when a fade catches two starts](bugs/two-starts-in-a-fade.md)
- [A stream kept running that fitted beside each of two unheard rivals, and not both](bugs/two-unheard-rivals.md)
- [Two players of one title in one home both froze, on an idle mesh](bugs/two-unnamed-players-froze.md)
- [Two chaos runs failed, and were not traced at first](bugs/two-untraced-chaos-runs.md)
- [Chaos runs that are not traced](bugs/untraced-chaos-runs.md)
- [Two relays took the same air although others joined them](bugs/upper-layers-beside-an-unheard-relay.md)
- [The radio could crash its relay by asking for the links' use](bugs/uses-divides-by-zero.md)
- [The valley test failed now and then](bugs/valley-test-failed-now-and-then.md)
- [One false ask made an honest relay's datagrams unreadable](bugs/version-overflow.md)
- [Viewers got video with no stream](bugs/video-with-no-stream.md)
- [A visitor could fill the map's memory](bugs/visitor-fills-the-maps-memory.md)
- [VLC lost an HLS film's subtitles](bugs/vlc-lost-the-subtitles.md)
- [VLC starts late with many subtitles behind a slow server](bugs/vlc-starts-late-with-many-subtitles.md)
- [Starts that waited beside a dead relay kept the picture low](bugs/waiting-starts-unsettle-their-rivals.md)
- [A home waited twice for dead replicas](bugs/waiting-twice-for-dead-replicas.md)
- [`airfare stream watch` exited with 2 for an unknown stream](bugs/watching-an-unknown-stream-exited-with-2.md)
- [A web page could follow a stream](bugs/web-page-follows-a-stream.md)
- [What only a redirect knows of](bugs/what-only-a-redirect-knows.md)
- [`why` showed a cap that was not saved](bugs/why-showed-an-unsaved-cap.md)
- [Wrong bytes were served as a segment](bugs/wrong-bytes-as-a-segment.md)
- [A zero in a capacity file gave the bare figure](bugs/zero-in-a-capacity-file.md)
