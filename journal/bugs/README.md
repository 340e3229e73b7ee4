# Bugs

Each entry tells how a bug showed, its cause, the fix or the attempts that failed, and its test. [The known issues](../../docs/known-issues.md) say which are still open.
It also says who found the bug. "The survey of `60a44b9`" is the reading and testing of that commit, with which the work on 1.1.0 began.

- [In a half-upgraded mesh, a relay of 1.0.0 squeezes a start in after a power cut](1-0-0-squeezes-a-start-in-after-a-power-cut.md)
- [A backhaul's fade moved well-filed households to another sector](a-backhauls-fade-moved-households.md)
- [A backup from before the upgrade lost confirmed changes](a-backup-from-before-the-upgrade.md)
- [A blink of one neighbour left a home with a single replica](a-blink-left-one-replica.md)
- [After a rollback, one old disk overruled its own later history](a-branch-dropped-by-a-rollback.md)
- [A brief block in a firewall's set cost half a minute](a-brief-block-cost-half-a-minute.md)
- [A broken body filled a server's memory](a-broken-body-fills-the-memory.md)
- [A camera with a new address had a grant that its packets did not get](a-camera-with-a-new-address.md)
- [A spare box's cap was lost after it had restarted 13 times](a-cap-after-thirteen-restarts.md)
- [A cap during a revision blocked all later revisions](a-cap-blocked-every-revision.md)
- [A cap from before `--trust-disk` was never answered](a-cap-from-before-trust-disk-had-no-answer.md)
- [A capped stream passed its cap when its home restarted](a-cap-leaked-at-a-slow-restart.md)
- [A cap stalled a stream that was being revised](a-cap-paused-a-revised-stream.md)
- [The origin left a cap in place that it thought had failed](a-cap-that-the-origin-forgot.md)
- [A cap that waited for a dead replica kept a stream below the optimum](a-cap-that-waits-misses-the-optimum.md)
- [The cap of an ended stream was lost beside a dead replica](a-cap-was-lost-beside-a-dead-replica.md)
- [A capacity file lost its first line to a byte order mark](a-capacity-file-from-windows.md)
- [A capped household hung on a heavier title, or kept a raised cap afterwards](a-capped-household-and-a-heavier-title.md)
- [A cause named the wrong one of two relays with one hash](a-cause-names-the-wrong-relay.md)
- [A long chain of preempted streams resumes late](a-chain-of-preempted-streams.md)
- [The origin changed codec in the middle of a transport stream](a-change-of-codec-in-a-transport-stream.md)
- [A change of title could hang](a-change-of-title-hangs.md)
- [A channel's highest bitrate never expired](a-channels-highest-bitrate-never-expired.md)
- [A circuit was put on the sector of a circuit inside its prefix](a-circuit-on-another-circuits-sector.md)
- [A clock that was behind rewrote the history](a-clock-that-was-behind-rewrote-the-history.md)
- [A clone stops the streams of an origin that is cut off](a-clone-that-is-cut-off.md)
- [A resume with a closed range got the rest of another rendition](a-closed-range-was-spliced.md)
- [A closing client gave up its stop while its home was catching up](a-closing-client-gave-up-its-stop.md)
- [A confirmed cap gave way to a later revision](a-confirmed-cap-gave-way-to-a-revision.md)
- [A start was told `conflict` because of one that was then refused](a-conflict-with-a-start-that-was-refused.md)
- [An upgraded replica kept the copy that 1.0.0 had cut short](a-copy-stayed-as-1-0-0-had-left-it.md)
- [A start was squeezed in beside a relay that crashed just after a fade](a-crash-just-after-a-fade.md)
- [A crash just after a pause was reported late](a-crash-just-after-a-pause.md)
- [In still air, a crowd lost its upper layers again and again](a-crowd-lost-its-upper-layers.md)
- [One flipped bit made a disk old](a-damaged-log.md)
- [A dead relay's claim for a stream that had ended stood for good](a-dead-receivers-claim-stood-for-good.md)
- [A dead relay that was heard for a moment held up a start](a-dead-relay-heard-for-a-moment.md)
- [A dead relay held up every start near it for 43 s](a-dead-relay-held-up-every-start.md)
- [A dead relay's pace and thins harmed active streams for good](a-dead-relays-pace-and-thins-stayed.md)
- [A dead rival's last answer cleared a start](a-dead-rivals-answer-cleared-a-start.md)
- [A dead relay on a roof left its households a third of their speed](a-dead-roof-relay-raised-the-price.md)
- [Behind nginx, a dead sender kept its air for 16 minutes](a-dead-sender-behind-a-proxy.md)
- [A restarted guard repaid its debt with a seat on a link that was down](a-debt-repaid-onto-a-link-that-is-down.md)
- [What a restarted relay owed stayed on its old channel](a-debt-stayed-on-the-old-channel.md)
- [A debt under an old tag](a-debt-under-an-old-tag.md)
- [A deep fade on a channel between relays was never followed](a-deep-fade-between-relays.md)
- [A detour with no room costs a stream its air](a-detour-cost-a-stream-its-seats.md)
- [An IFB device that was set down cut its link for good](a-detour-that-was-set-down.md)
- [Utility dips just before a late start is admitted](a-dip-before-a-late-start.md)
- [Utility dips when a deal must change in a steady state](a-dip-when-a-deal-changes.md)
- [A dish was taken for a cable](a-dish-taken-for-a-cable.md)
- [A copy of a disk from before its first boot lost every stream](a-disk-that-still-said-new.md)
- [A stream stayed active while a firewall dropped it before routing](a-drop-before-routing-left-a-stream-active.md)
- [A fade behind a paused relay reaches its sender late](a-fade-behind-a-pause.md)
- [A fade that came during a raise got past the guard](a-fade-during-a-raise.md)
- [A start was squeezed in after 20 s of loss, beside a link that had faded](a-fade-late-in-a-loss.md)
- [A fade overflowed the buffer when its steward lay beyond it](a-fade-overflowed-the-buffer-before-its-steward.md)
- [A start was squeezed in beside a link that had faded while its relays were down](a-fade-that-nobody-saw.md)
- [A start was squeezed in beside a link that had faded while its guard was away](a-fade-that-only-the-receiver-saw.md)
- [A fade to under a twentieth preempted nobody](a-fade-under-a-twentieth-preempted-nobody.md)
- [A home that restarted on a failing disk left its streams stalled](a-failing-disk-kept-streams-stalled.md)
- [A guard held a stream at its base layer for good, awaiting an answer](a-fall-was-never-answered.md)
- [One false report disabled a home for good](a-false-incarnation.md)
- [A faulty line in a capacity file was ignored in silence](a-faulty-capacity-line-was-ignored.md)
- [A neighbour with a faulty line in a capacity file got the bare figure](a-faulty-line-got-the-bare-figure.md)
- [A fence held a stopped relay's router to the speed of other links](a-fence-slowed-a-stopped-relays-router.md)
- [A plain file waits for 15 s after a film of a low rate](a-file-waits-after-a-low-film.md)
- [A film in two codecs stayed at its lowest rendition](a-film-in-two-codecs-stayed-at-its-lowest.md)
- [A film with SD and HD in two sets was refused, or froze](a-film-in-two-sets-was-refused.md)
- [A film whose file was half zeros became half a title](a-film-that-was-half-zeros-became-a-title.md)
- [A film to a household's second address was not sure of its base layer](a-film-to-a-second-address.md)
- [A film waited for all of its subtitles](a-film-waited-for-its-subtitles.md)
- [A stream stayed active while a firewall dropped its packets](a-firewall-dropped-an-active-stream.md)
- [A moving stream stayed on its old path for 14.7 s](a-flapping-move-outstayed-its-route.md)
- [A flooded relay's memory seemed to grow without end](a-flooded-emulated-radio.md)
- [A followed stream was abandoned](a-followed-stream-was-abandoned.md)
- [A follower stayed ahead of its home once the absent copies were given up](a-follower-ahead-of-an-old-branch.md)
- [One follower stalled all of a restarted home's streams](a-follower-with-a-false-version.md)
- [A home believed the replicas that it had replaced](a-forced-change-of-replicas.md)
- [A household that was not on a stream's route could use its priority](a-forger-off-the-route.md)
- [A gap was booked on the far relay's channel, and a start evicted a stream](a-gap-had-the-far-relays-channel.md)
- [Harmless power cuts pushed out the gap that mattered](a-gap-was-pushed-out.md)
- [A gap was given the capacity of an unused direct link](a-gap-was-taken-for-an-unused-direct-link.md)
- [A gate filled its relay's memory of stops](a-gate-fills-the-memory-of-stops.md)
- [A gate stopped a stream after 3 s, and not 15](a-gate-forgets-the-first-burst.md)
- [A restarted gate forgot a stop that was over ten minutes old](a-gate-forgot-an-old-stop.md)
- [A restarted gate stopped its old streams one at a time](a-gate-stopped-its-old-streams-in-turn.md)
- [A group that does not exist](a-group-that-does-not-exist.md)
- [A guard preempted a small stream for a large one that could not run](a-guard-preempted-the-wrong-stream.md)
- [A guard thinned for good on a link that wobbled](a-guard-thinned-for-good-on-a-wobbling-link.md)
- [A guard left an overload to a steward that could not answer in time](a-guard-waited-for-a-remote-steward.md)
- [A guard was sure of a preemption that was wrong](a-guard-was-sure-and-wrong.md)
- [A half-copied `.mpg` file was published as a shorter film](a-half-copied-mpg.md)
- [Among over 32 streams, a heavy stream never left its base layer](a-heavy-stream-stayed-at-base.md)
- [A large download was cut after a minute's outage](a-held-download-is-cut.md)
- [A home overwrites what its replacement has confirmed](a-home-overwrites-its-replacement.md)
- [A hop's spare time went stale, and put off a stall](a-hops-spare-time-goes-stale.md)
- [A household's limits could be passed](a-household-with-many-addresses.md)
- [An operator's cap of a household ended when the gate replaced its stream](a-households-cap-ended-with-its-stream.md)
- [A hub's streams stayed in doubt for good, although every neighbour was back](a-hub-stayed-in-doubt.md)
- [A hung disk raised no alert](a-hung-disk-raised-no-alert.md)
- [A replica with a hung disk blocked its home for good](a-hung-replica.md)
- [A joined recording with a clip of slides was refused](a-joined-clip-of-slides-was-refused.md)
- [A junior steward never gave back a layer that it had cut](a-junior-steward-kept-its-cuts.md)
- [A junior steward thinned nothing on its own link](a-junior-steward-thinned-nothing.md)
- [A spare box's cap or stop was lost over a term that only the home still listed](a-kept-end-hid-a-stop.md)
- [A killed origin's streams kept their air](a-killed-origin-keeps-its-air.md)
- [A camera had no grant for up to 5 s after its LAN came back](a-lan-that-comes-back.md)
- [A large sector's figure lapsed every minute](a-large-sectors-figure-lapsed.md)
- [A stopped relay's marks were trusted for 40 s if one beacon was lost](a-last-beacon-was-lost.md)
- [A late attempt brought back a start that was never committed](a-late-attempt-revived-a-start.md)
- [The emulator answered 500 to a fault whose body came after its headers](a-late-body-failed-the-emulators-faults.md)
- [Behind a proxy that leaves no sign, a late cap undid a confirmed one](a-late-cap-behind-an-unseen-proxy.md)
- [Streams took 8 s to resume](a-late-hub-made-its-village-begin-again.md)
- [A late receipt for a wobble dropped a whole group to its base layers](a-late-receipt-for-a-wobble.md)
- [A late relay counted its own wait in a ping's round trip](a-late-relay-timed-its-own-wait.md)
- [A fall whose report came late still got a full grace](a-late-report-got-a-full-grace.md)
- [A crash was reported late after bad air had ended](a-late-stall-after-bad-air.md)
- [A stop that waited for replicas was forgotten early](a-late-stop-was-forgotten-early.md)
- [A voter that booted a few seconds late was outvoted](a-late-voter-was-not-awaited.md)
- [A Latin-1 name ended the origin](a-latin-1-name-ends-the-origin.md)
- [A layer had its film's average rate](a-layer-had-the-average-rate.md)
- [A lease ended on a whole route](a-lease-ends-on-a-whole-route.md)
- [A download's weight under 1 did nothing behind a learned limit](a-light-downloads-weight-did-nothing.md)
- [A lighter title kept the heavy base layer](a-lighter-title-kept-the-heavy-base-layer.md)
- [A link that came back without its relay renewed a seat](a-link-came-back-without-its-relay.md)
- [A restarted relay took a link that had faded and gone down for one that had not faded](a-link-faded-and-went-down-during-a-restart.md)
- [A link never climbed back under a lone stream](a-link-never-climbed-back-under-a-lone-stream.md)
- [A link counted as down before its first reading](a-link-was-down-before-its-first-reading.md)
- [A link's settings were ignored if its name had two spaces](a-link-with-two-spaces-in-its-name.md)
- [A listing just after a restart kept a start waiting for minutes](a-listing-came-before-the-retry.md)
- [A live channel in two codecs changed its set](a-live-channel-changed-its-set.md)
- [A live manifest changed its number of tracks](a-live-manifest-changed-its-tracks.md)
- [A gateway with no neighbour waited for ever](a-lone-gateway-waited-for-ever.md)
- [A lone stream stayed at a low layer after a fade](a-lone-stream-stayed-low-after-a-fade.md)
- [The sound is early after a long dropout in a `.ts` recording](a-long-dropout-in-a-ts.md)
- [A start that had waited through a long outage was refused as cancelled](a-long-outage-cancelled-a-start.md)
- [The origin booked a guess after a long pause, and another playlist's rate after its restart](a-long-pause-was-booked-at-a-guess.md)
- [A history that had skipped far passed for a descendant of its rival](a-long-skip-passed-for-a-descendant.md)
- [A start that fitted was refused beside a neighbour that had long been starved](a-long-starved-neighbour-refuses-a-start.md)
- [A refused start could run after a lost disk](a-lost-disk-forgot-its-refusals.md)
- [A start was refused the moment that its lease ended](a-lost-pulse-refuses-a-start.md)
- [A stream that was stopped as lost went back into doubt](a-lost-stream-in-doubt-again.md)
- [A circuit with a management address was not shaped](a-management-address-lifted-a-plan.md)
- [A manifest could be too long for a datagram](a-manifest-that-did-not-fit.md)
- [A link that wobbles is planned below its lowest capacity](a-margin-below-a-wobble.md)
- [A packet with a firewall mark and a class had no ceiling](a-mark-and-a-class-lifted-a-ceiling.md)
- [A made-up mark opened a file outside every title](a-mark-opened-any-file.md)
- [An upload that was marked CS1 passed its plan](a-marked-upload-passed-its-plan.md)
- [The largest merged session no longer fitted in a datagram](a-merged-session-outgrew-its-datagram.md)
- [A minimum took too much from downloads](a-minimum-overshot-among-downloads.md)
- [A missed start did not return for a follower that shows no version](a-missed-start-needed-a-version.md)
- [One missing variant hid a sampled title](a-missing-variant-hid-a-title.md)
- [A move stalled a stream although all its routes were whole](a-move-stalled-on-whole-routes.md)
- [A moving stream is its own rival](a-moving-stream-was-its-own-rival.md)
- [A refused start ran, because its name had been freed on one disk only](a-name-was-used-before-its-stop-was-forgotten-for-good.md)
- [A neighbour's copy counted as read once its namesake's was](a-namesakes-copy-counts-as-read.md)
- [A neighbour in a crash loop keeps a stream from resuming](a-neighbour-in-a-crash-loop.md)
- [A new address erased a household's history, and a prefix kept its old name](a-new-address-erased-a-complaint.md)
- [A new conflict cut streams to their base layers](a-new-conflict-cut-streams-to-their-base-layers.md)
- [A GStreamer that was started again got an empty first segment](a-new-gstreamer-got-an-empty-segment.md)
- [A new household could not borrow its own reservation](a-new-household-could-not-borrow-its-own-reservation.md)
- [A new steward's price took away a layer in still air](a-new-steward-priced-out-a-layer.md)
- [A pause just after a restart abandoned confirmed streams](a-pause-counted-as-abandonment.md)
- [A pause gave one seat to two revisions](a-pause-gave-one-seat-to-two-revisions.md)
- [One pause of the home stalled a client's senders for 26 s](a-pause-paced-senders-for-26-s.md)
- [A paused relay took its neighbour's waiting reports for offloading](a-pause-passed-for-offloading.md)
- [A paused channel got its top variant as its base layer](a-paused-channel-got-its-top-as-base.md)
- [A paused home was misreported](a-paused-home-was-misreported.md)
- [A pause of the origin lifted an operator's cap](a-paused-origin-lifted-a-cap.md)
- [A paused origin sent a little video after a stop](a-paused-origin-sent-after-a-stop.md)
- [A slow reader that was paused got a rate that had lapsed](a-paused-reader-got-a-lapsed-rate.md)
- [A sender that was paused during its start applied an old grant](a-paused-sender-applied-an-old-answer.md)
- [A start that is then refused evicts a stream in a fade](a-pending-start-evicts-in-a-fade.md)
- [A stream that had just been started could not be listed while its home could save nothing](a-plain-start-could-not-be-listed.md)
- [A plan that takes over 1.05 s restarts its relay again and again](a-plan-that-outlasts-a-timeout.md)
- [A live playlist with tags before its first segment got 502](a-playlist-with-early-tags.md)
- [One dead replica after a power cut stalled all of a gateway's streams](a-power-cut-stalled-a-gateway.md)
- [A preempted stream went on blaming a group that had room](a-preempted-stream-blamed-the-wrong-group.md)
- [A stream that is preempted on its new route has two seats in one group](a-preempted-stream-had-two-seats.md)
- [A steward preempted on half of a fade](a-preemption-on-half-a-fade.md)
- [A preempted stream was told `busy`, with no group](a-preemption-was-called-busy.md)
- [A layered start through a proxy bound nothing](a-proxied-layered-start-bound-nothing.md)
- [Behind nginx, distant viewers were served as near ones](a-proxy-hid-the-round-trip.md)
- [Behind a proxy, an unmanaged viewer can be sent too high a rendition](a-proxy-hides-a-slow-path.md)
- [A missing household with a public address was never found](a-public-household-was-never-found.md)
- [A pulse waited through two pauses](a-pulse-waited-through-two-pauses.md)
- [A tail's queue of over 3 s was not learned](a-queue-of-over-3-s-was-not-learned.md)
- [A quick restart in mid-path freed air that was still in use](a-quick-restart-frees-air-in-use.md)
- [An emulated radio found a new neighbour through a partition](a-radio-heard-through-a-partition.md)
- [A radio held the television for good](a-radio-held-the-television.md)
- [Streams lost their marks behind a radio that rewrites MAC addresses](a-radio-that-rewrites-mac-addresses.md)
- [A stream was raised into the air of others just after a relay on their path restarted](a-raise-just-after-a-restart.md)
- [Two raises that crossed a fade were cut late](a-raise-that-crosses-a-fade.md)
- [A raise to a fifth layer waited behind downloads](a-raise-to-a-fifth-layer-waited-behind-downloads.md)
- [A random tag is rolled back](a-random-tag-is-rolled-back.md)
- [A sender kept its rate behind a standing queue of 1.15 s](a-rate-behind-a-standing-queue.md)
- [After a power cut, a viewer got 503 and could lose its place](a-reboot-gave-a-viewers-place-away.md)
- [One old receipt blocked a lone gateway that had recovered](a-receipt-blocked-a-lone-gateway.md)
- [A receipt of a stop was answered as running](a-receipt-of-a-stop-was-ignored.md)
- [A recorded warning of a clash was believed](a-recorded-warning.md)
- [A recovered stream that nobody followed evicted another](a-recovered-start-evicts.md)
- [A recovered stream queues behind starts](a-recovered-stream-queues-behind-starts.md)
- [A recovered stream waited for its own seat](a-recovered-stream-waits-for-its-own-seat.md)
- [A refusal had the cause `restarted`](a-refusal-loses-its-cause.md)
- [One player's refused title ended another's film](a-refused-title-ended-another-players-film.md)
- [A viewer who was refused again and again kept a steady mesh from its optimum](a-refused-viewer-cost-the-optimum.md)
- [The origin and the map stayed off after their packages were removed and installed again](a-reinstalled-origin-stayed-off.md)
- [A gate that its relay rejected shaped nobody, and said nothing](a-rejected-gate-said-nothing.md)
- [A rooftop that got a relay escaped the stated link before it](a-relay-escaped-a-stated-tail.md)
- [A relay took its own queue for the air's](a-relay-took-its-own-queue-for-the-air.md)
- [A reload killed a relay that was starting](a-reload-killed-a-starting-relay.md)
- [A firewall reload left a home that was catching up without its table](a-reload-while-catching-up.md)
- [A reload of the firewall starved base layers, undid the lease, or went unnoticed](a-reloaded-firewall.md)
- [A renamed neighbour's old name stayed a voter](a-renamed-neighbour-stayed-a-voter.md)
- [A renamed neighbour was unreachable for 35 s](a-renamed-neighbour-was-unreachable.md)
- [A renamed only neighbour](a-renamed-only-neighbour.md)
- [After the origin's restart, a rendition became the base layer](a-rendition-became-the-base-layer.md)
- [A radio's renewed certificate was never read](a-renewed-certificate-was-not-read.md)
- [A repeated start hid a follower](a-repeated-start-hid-a-follower.md)
- [Replacing the operator's queue stalled every stream](a-replaced-queue-passed-for-offloading.md)
- [A home overwrites a replacement that has dropped a gap](a-replacement-that-has-dropped-a-gap.md)
- [A request with no receipt reached another sender's stream](a-request-reached-a-namesake.md)
- [A rerouted stream overloaded the air beside an unheard relay](a-reroute-beside-unheard-layers.md)
- [A start was squeezed in beside a silent relay onto which a stream had been rerouted](a-reroute-onto-a-silent-rival.md)
- [Starts wait after a restart beside a link that has long been down](a-restart-by-a-long-dead-link.md)
- [A home that restarted on a full disk served none of its streams](a-restart-on-a-full-disk-served-nothing.md)
- [A restarted gate undid an operator's stop](a-restarted-gate-undid-an-operators-stop.md)
- [A restarted origin forgot an operator's cap or stop](a-restarted-origin-forgot-caps-and-stops.md)
- [The library disowned an acknowledged start](a-restarted-program-disowns-its-start.md)
- [A player was cut off for 9 s after each rest](a-resting-player-was-cut-off.md)
- [A resting relay slept through a neighbour's first bid](a-resting-relay-slept-through-a-bid.md)
- [A backup that was copied over the store passed for the original](a-restore-by-cp-passed-for-the-original.md)
- [A relay trusted the seats in a backup that it knew to be restored](a-restored-backup-gave-seats-away.md)
- [A start that was brought back undid its own stop or cap](a-restored-start-undoes-a-stop.md)
- [A resumed download was spliced when the origin took it for another title's](a-resume-is-spliced-across-titles.md)
- [A resumed download was spliced from two renditions](a-resumed-download-is-spliced.md)
- [A resumed download could still be spliced](a-resumed-download-is-still-spliced.md)
- [A preempted stream resumes into the air of a silent rival](a-resumption-beside-a-silent-rival.md)
- [A gateway with a live replica answered `one_disk`](a-retired-panel-asked-for-a-second-disk.md)
- [A retried start undid a stop that only an absent disk had](a-retry-after-abandonment.md)
- [A retry that two old disks had admitted ran for good](a-retry-ran-for-good.md)
- [A returning neighbour saved a stream that an old image never looked for](a-returning-neighbour-saved-a-hidden-stream.md)
- [A returning relay slows its downloads](a-returning-relay-slows-its-downloads.md)
- [A returning sender stopped another program's stream](a-returning-sender-stopped-a-namesake.md)
- [One asker's stop came back with a replica, and ended another asker's stream](a-returning-stop-of-another-asker.md)
- [A stream that came back preempted a bystander that fitted](a-returning-stream-preempted-a-bystander.md)
- [A preempted stream was told `stalled`, with the cause `restarted`](a-revised-stream-was-called-stalled.md)
- [A revoked token kept following grants](a-revoked-token-kept-following.md)
- [A rival history from a rollback won while a second neighbour was down](a-rival-beside-a-dead-neighbour.md)
- [A rival that had been busy before forgot the last capacity of a link that was down](a-rival-forgot-the-capacity-of-a-link-that-is-down.md)
- [A rival's burst made a link seem several times as fast as it was](a-rivals-burst-made-a-link-seem-fast.md)
- [After a rollback to an unreleased build, a revived stream stays in doubt](a-rollback-awaits-a-follower.md)
- [The command for a rollback removed the origin and the map](a-rollback-removed-the-origin.md)
- [A home that is rolled back with many stops takes no start](a-rollback-with-many-stops.md)
- [A rooftop's own address divided its home](a-rooftops-address-divides-its-home.md)
- [A third link was left out beside a roster](a-roster-and-a-third-link.md)
- [A shortened roster hid an overload](a-roster-that-was-shortened.md)
- [A start was admitted on a route too slow for its news](a-route-too-slow-for-its-news.md)
- [A routed household was reported as having no route](a-routed-household-had-no-route.md)
- [A row of pauses prolonged a wait after it had ended](a-row-of-pauses-prolonged-a-wait.md)
- [A firewall that was saved beside airfare did not load](a-saved-firewall-did-not-load.md)
- [A saved price was ignored beside a bystander](a-saved-price-was-ignored-beside-a-bystander.md)
- [The pulse that would have saved a lease went in one copy](a-saving-pulse-went-in-one-copy.md)
- [A light scan blinded the gate to fades](a-scan-hid-a-fade.md)
- [During a scan, real households went unshaped](a-scan-left-households-unshaped.md)
- [A start was refused for a seat that was counted twice](a-seat-counted-twice.md)
- [A stream that was preempted long ago keeps a seat on the route that it leaves](a-seat-for-a-stream-long-preempted.md)
- [A booked seat got too little on a crowded sector](a-seat-stopped-at-twenty-shares.md)
- [A second box with voters of its own](a-second-box-with-its-own-voters.md)
- [A second camera with no label was shown in place of the first](a-second-camera-with-no-label.md)
- [A third link's second fade in a loss was heeded late](a-second-fade-beside-an-unheard-relay.md)
- [Pings on a second network stalled every stream of a cable for ten minutes](a-second-network-passed-for-offloading.md)
- [Resubscribing was too slow after a second pause, and too fast on a very slow link](a-second-pause-and-a-very-slow-link.md)
- [A second screen name made many channels of one](a-second-screen-name-multiplies-a-channel.md)
- [A second screen took the first one's share](a-second-screen-takes-the-firsts-share.md)
- [A second start let the first into an unheard relay's upper layers](a-second-start-lifted-the-wait-for-unheard-layers.md)
- [An operator's stop left no trace after the sender's own](a-second-stop-left-no-trace.md)
- [A sector was held to the first station that came back](a-sector-was-held-to-its-first-station.md)
- [A sender kept its rate for 12 s with no connection](a-sender-kept-its-rate-with-no-connection.md)
- [A sender's grant went to the wrong address after a move back, or a restart](a-senders-addresses-across-moves-and-restarts.md)
- [A step of the sender's clock counted as time spent waiting](a-senders-clock-step-counted-as-waiting.md)
- [Whoever got a sender's old address had its grant](a-senders-old-address-kept-its-grant.md)
- [A sender's pause deepened a throttle's cut](a-senders-pause-deepened-a-throttles-cut.md)
- [A sender hung or fell silent in states that nobody had planned](a-senders-unplanned-states.md)
- [The origin dropped a server's request for a password](a-servers-challenge-was-dropped.md)
- [A server's segment was paced as another title's](a-servers-segment-went-to-the-wrong-title.md)
- [A shaper's burst looked like the end of a fade](a-shapers-burst-looked-like-the-end-of-a-fade.md)
- [A fade behind a radio with a short queue was never learned](a-short-queue-hides-a-fade.md)
- [A key whose URL is signed anew in each playlist got 404](a-signed-key-was-not-found.md)
- [A film broke off when its manifest's signed URL expired](a-signed-manifest-expired.md)
- [A neighbour's pause, or an outage, was learned as a queue](a-silence-was-learned-as-a-queue.md)
- [A silent rival's base layers went to a start after 42 s](a-silent-rivals-seats-went-after-42-s.md)
- [A relay that has skipped a release does not notice its old neighbour](a-skipped-release-goes-unnoticed.md)
- [One home's slow radio limited a neighbour that answers no ping](a-slow-home-limited-a-silent-neighbour.md)
- [A move on slow hops outstayed its route, or stalled for nothing](a-slow-move-outstayed-its-route.md)
- [A slow relay took twice its limit of streams, or refused starts while it had none](a-slow-relay-miscounted-its-streams.md)
- [A slow relay's run depended on the runs before it](a-slow-relays-run-depended-on-earlier-runs.md)
- [A whole route of 2.2 to 2.5 s flapped](a-slow-route-flapped.md)
- [Behind a slow server the first manifest took twice as long](a-slow-servers-first-manifest.md)
- [A slow stream's queue is longer than 0.1 s](a-slow-streams-long-queue.md)
- [A slow subscription stalled a new stream](a-slow-subscription-stalls-a-new-stream.md)
- [A leaked socket failed a later test](a-socket-leaked-into-a-later-test.md)
- [A space in a relay's name switched a safety rule off](a-space-in-a-relays-name.md)
- [A spare box's abandonment stopped a stream that the home was serving](a-spare-abandoned-a-live-stream.md)
- [After a spare had served, a followed stream was ended as abandoned](a-spare-made-a-stream-look-abandoned.md)
- [A spare box's abandonment ended a followed stream after a lost disk](a-spares-abandonment-outlasted-a-lost-disk.md)
- [A box that woke beside its spare ended a stream as lost](a-stale-box-ended-a-stream.md)
- [A stale copy ran a start that had been refused](a-stale-copy-ran-a-refused-start.md)
- [A stale rate on slow hops](a-stale-rate-on-slow-hops.md)
- [A stalled stream kept its airtime for good](a-stalled-stream-kept-its-airtime.md)
- [A stalled stream passed after a restart or a power cut](a-stalled-stream-passes-after-a-restart.md)
- [A relay that stood in for its steward preempted the wrong stream](a-stand-in-preempted-too-soon.md)
- [A start was admitted into an unheard relay's upper layers beside a third link](a-start-beside-unheard-layers-and-a-third-link.md)
- [A start that a power cut interrupted was late](a-start-in-a-power-cut-is-late.md)
- [A spare box's copy stopped a stream that had begun under release 1.0.0](a-start-of-1-0-0-has-no-date.md)
- [A start under an abandoned name evicted a running stream](a-start-revived-an-abandoned-stream.md)
- [A start waited without end beside an idle relay that only others heard](a-start-waited-beside-an-idle-unheard-relay.md)
- [A start waits for the seats of streams from beyond a dead relay](a-start-waits-for-a-dead-relays-seats.md)
- [A start waited for ever beside a dead relay](a-start-waits-for-ever.md)
- [A start was refused although its next hop still sent beacons](a-start-was-refused-although-beacons-came.md)
- [A start was refused for a guess at an unheard rival's load](a-start-was-refused-on-a-guess.md)
- [A start whose sender had gone preempted a running stream after a crash](a-start-with-no-sender-preempted.md)
- [A refused start ran, because its number was given twice](a-starts-number-given-twice.md)
- [A starved relay vouched for broken routes, and too late for whole ones](a-starved-relay-vouched-for-broken-routes.md)
- [A stated link had its whole rate for each router that led to it](a-stated-link-counted-twice.md)
- [A link's status merged two groups, and gave one steward's price for the sum](a-status-merged-groups-and-prices.md)
- [An operator's stop was ignored around the origin's restart](a-stop-around-the-origins-restart.md)
- [A waiting stop kept a home on a full disk from resuming its streams](a-stop-kept-a-full-disk-from-resuming.md)
- [A stop of an abandoned stream was not merged](a-stop-of-an-abandoned-stream-was-not-merged.md)
- [A stop was undone by its stream's start](a-stop-that-was-not-saved.md)
- [A stopped household was sent to its village](a-stopped-household-went-to-its-village.md)
- [A sector's pace went by the relays in reach](a-stopped-neighbour-slowed-its-sector.md)
- [Stopping one rooftop's relay cut a download at another to 40%](a-stopped-relay-quartered-a-bystander.md)
- [A stopped relay still quarters a download at another rooftop](a-stopped-relay-still-quarters-a-download.md)
- [A stopped relay's figure was forgotten, and a link with none counted as fast](a-stopped-relays-figure-was-forgotten.md)
- [Streams to a stopped relay's own address get 10 Gbps](a-stopped-relays-own-address-has-no-figure.md)
- [A stopped stream ran again as a successor](a-stopped-stream-ran-as-a-successor.md)
- [A neighbour that no disk named undid later changes, and its own were never salvaged](a-stranger-outranked-the-home.md)
- [A running home took an overlooked copy for its successor's](a-stranger-passes-for-a-successor.md)
- [A stream that was admitted beyond its share was evicted](a-stream-beyond-its-share-was-evicted.md)
- [An active stream was treated as having no grant beyond a gap](a-stream-lost-its-grant-beyond-a-gap.md)
- [A stream stayed late after a cut](a-stream-stays-late-after-a-cut.md)
- [A stream that nobody followed lost its rank in a crash, however long it had run](a-stream-that-nobody-followed-lost-its-rank.md)
- [A stream's dropped packets starved its sector](a-streams-dropped-packets-were-charged.md)
- [A successor borrowed the whole link](a-successor-borrowed-past-its-cap.md)
- [A successor ran above a cap that came with a revision](a-successor-ran-above-a-revised-cap.md)
- [A successor's cap did not reach its stream](a-successors-cap-was-lost.md)
- [A successor's old cap replaced a newer one](a-successors-old-cap-came-back.md)
- [A sudden fade on 802.11 costs base packets](a-sudden-fade-on-wifi.md)
- [A sender kept its rate after its machine had been suspended](a-suspended-sender-keeps-its-rate.md)
- [A swap can repeat or skip 80 ms of sound](a-swap-repeats-sound.md)
- [A table outlived a rollback, and cleared base layers' marks](a-table-outlives-a-rollback.md)
- [A tail's fence outlived its tail](a-tails-fence-outlived-its-tail.md)
- [A tail's first hop counted as 10 Gbps although it had a figure](a-tails-first-hop-counted-as-10-gbps.md)
- [A test of a ceiling measured what a thread had read](a-test-measured-what-a-thread-had-read.md)
- [A test that timed pytest's garbage collection](a-test-that-timed-the-collector.md)
- [A relay testified for a link that release 1.0.0 guards](a-testimony-for-the-older-release.md)
- [A start was admitted on a testimony from before it was sent](a-testimony-from-before-the-start.md)
- [About 1,000 radios used up the gate's open files](a-thousand-radios-used-up-the-gates-files.md)
- [A tiny base layer crashed the next relay](a-tiny-base-layer.md)
- [A tiny ladder ended one steward after another](a-tiny-ladder-ended-one-steward-after-another.md)
- [A tiny reading after a huge one ended a steward](a-tiny-reading-ended-a-steward.md)
- [A title froze where its sound or its picture ended](a-title-froze-where-one-track-ended.md)
- [A title got the measured ladder of another in its folder](a-title-got-its-neighbours-measured-ladder.md)
- [A title that stated only its sound's bitrate could not play](a-title-that-stated-only-its-sound.md)
- [Uploads stopped where a tunnel's ends had different MTUs](a-tunnels-long-frames-were-dropped.md)
- [A link that carried only unicasts was given up after 40 s](a-twin-link-without-multicasts.md)
- [A home issued a version below one that its sender had seen](a-version-below-the-senders.md)
- [A village asked for its better copy before that was listed](a-village-asked-too-soon.md)
- [A village's origin came up, and ended the video of those who were watching](a-village-ended-the-video.md)
- [A village turned the town's answers into wrong ones](a-village-garbles-the-towns-answers.md)
- [A village played the earlier broadcast](a-village-plays-the-earlier-broadcast.md)
- [A village served old segments under names that came round again](a-village-served-old-segments.md)
- [A village gave 502 once routing had withdrawn the path to its town](a-village-with-no-route-gave-502.md)
- [A village's ninth channel could not be watched](a-villages-ninth-channel.md)
- [A sender behind a router with a virtual MAC address lost its grant](a-virtual-mac-address-lost-a-grant.md)
- [A void stream held its name after a merge](a-void-stream-held-its-name.md)
- [A home lost a quorum that it already had](a-vote-died-with-its-voter.md)
- [A VPN beside a download took the neighbours' shares](a-vpn-beside-a-download-took-two-shares.md)
- [A request that waited did not say for what](a-wait-did-not-say-for-what.md)
- [A cap that waited for a commit undid a later one](a-waiting-cap-lost-its-place.md)
- [A wide channel missed its upper part](a-wide-channel-missed-its-upper-part.md)
- [A start took the air of a stream whose route was withdrawn for a moment](a-withdrawn-route-gives-up-its-seats.md)
- [A box that woke after its spare had served answered from its old memory](a-woken-box-answered-from-memory.md)
- [A later start outranked confirmed streams, through a wrong clock](a-wrong-clock-jumped-the-queue.md)
- [A download's own acknowledgements took half of its link](acknowledgements-halved-a-download.md)
- [A stream was `active` again and again on a link that had failed one way](active-again-on-a-one-way-link.md)
- [A ledger that had been left behind overruled the backup that went on](an-abandoned-ledger-overruled-a-backup.md)
- [The origin took an abandoned stream for an operator's stop](an-abandoned-stream-passes-for-a-stop.md)
- [A spliced advert made a title of 25 hours](an-advert-passed-for-a-wrap.md)
- [An asker's stop that overtook its start was not saved](an-askers-stop-was-not-saved.md)
- [An empty disk passed for a gateway that has no neighbours](an-empty-disk-passed-for-a-lone-gateway.md)
- [A home with an empty disk issued a version that it had issued before](an-empty-disk-repeated-a-leap.md)
- [An ended lease began again on a dead route](an-ended-lease-began-again.md)
- [An H.264 ladder lost to a codec in which the origin cannot choose](an-h264-ladder-lost-to-another-codec.md)
- [An H.264 ladder was dropped if a dearer HEVC set came first](an-h264-ladder-was-dropped.md)
- [An idle home did not notice its pause](an-idle-home-missed-its-pause.md)
- [An idle relay on a full disk reported that it was healthy](an-idle-relay-missed-its-full-disk.md)
- [One station with no figure turned off its sector's limit](an-idle-station-lifted-its-sectors-limit.md)
- [Two old disks that had missed a restart lost a stop, or undid a new cap](an-incarnation-used-twice.md)
- [An interrupted start gets 503 for ever, and a confirmed one can lose its rank](an-interrupted-start-was-never-answered.md)
- [One invalid name stalled all the streams of a client](an-invalid-name-stalled-a-client.md)
- [An IPv6 sender's grant was open to its whole LAN](an-ipv6-senders-grant-was-for-its-whole-lan.md)
- [An offloaded burst loses its end](an-offloaded-burst-loses-its-end.md)
- [An interrupted start got an `ok` with no room](an-ok-with-no-room-after-a-crash.md)
- [A dip that was over preempted a stream that fitted](an-old-dip-preempted-a-stream.md)
- [After a restore of a disk image, ten minutes still passed for evidence](an-old-image-waited-only-ten-minutes.md)
- [A home booked a title's old ladder after its bitrates had changed](an-old-ladder-was-booked.md)
- [A returning replica ended a stream with an old stop](an-old-stop-ended-a-new-stream.md)
- [An old stop ended a later stream with the very same request](an-old-stop-ends-a-later-stream.md)
- [A table that 2.0.0 had left stopped all enforcement](an-older-table-stopped-enforcement.md)
- [A home whose only voter dies saves nothing](an-only-voter-died.md)
- [An outage of the server or the path lifted an operator's cap](an-outage-behind-the-origin-lifted-a-cap.md)
- [An outvoted voter undid later changes](an-outvoted-voter-won-later.md)
- [A start that was never answered evicted a stream](an-unanswered-start-evicts.md)
- [An admitted stream that fitted stayed stalled after its home's restart](an-unfollowed-stream-stays-stalled.md)
- [A follower of an unknown name waits for ten minutes](an-unknown-name-is-held.md)
- [A live segment that was not listed yet was garbled](an-unlisted-live-segment-was-garbled.md)
- [A screen got nothing at an unmanaged rate](an-unmanaged-screen-gets-nothing.md)
- [A capped household was served with no limit](an-unmanaged-viewer-lost-its-cap.md)
- [A cap that a full disk could not save kept its stream stalled](an-unsaved-cap-stalled-its-stream.md)
- [A home that is upgraded does not know which streams were followed](an-upgraded-home-forgets-its-followers.md)
- [An upload ceiling did not hold toward a listed household](an-upload-ceiling-toward-a-neighbour.md)
- [A gate for uploads slowed a copy to a neighbour from 49 to 2 Mbps](an-upload-gate-slowed-a-copy-to-a-neighbour.md)
- [Another home's film halved a download's loan](another-homes-film-halved-a-loan.md)
- [Another picture passed for a rendition of the film](another-picture-passed-for-a-rendition.md)
- [The recipe for going live let anyone broadcast](anyone-could-broadcast.md)
- [The audit and chaos excused squeezed starts and evictions](audit-excused-evictions.md)
- [The manual's backup left out the bookings and the history](backup-left-out-bookings-and-history.md)
- [A backup with failed writes beat the good disk](backup-with-failed-writes-beat-the-good-disk.md)
- [Booking again after a change of the tree checked nothing](booking-again-checked-nothing.md)
- [A booking and a start that did not fit together were both confirmed](booking-beside-a-start-evicted-it.md)
- [A booking evicted streams that were stalled when it was made](booking-evicted-stalled-streams.md)
- [One booking request took 1.7 GB](booking-exhausted-the-memory.md)
- [A booking was lost with one of two disks](booking-not-copied-to-a-new-disk.md)
- [A booking overlooked a stream with no path and no stated link](booking-overlooked-a-stream-with-no-path.md)
- [Unlisted households took seats for which no room was kept](booking-overlooked-unlisted-households.md)
- [Judging a booking stalled every stream](booking-stalled-every-stream.md)
- [Busy links stayed far under the optimum](busy-links-miss-the-optimum.md)
- [Calls lost half their packets on shared air](calls-had-no-weight-on-shared-air.md)
- [Calls lost their priority while a gate's home had no room](calls-lost-their-place-at-a-full-home.md)
- [Calls waited behind downloads, and other traffic lost its 5%](calls-wait-behind-downloads.md)
- [A call waits while downloads start](calls-wait-while-downloads-start.md)
- [No cap was answered while caps kept coming](caps-in-a-row.md)
- [Chaos let a home excuse its own wait](chaos-believed-the-homes-voters.md)
- [The check from outside excused some breaches](checker-excuses.md)
- [The checkers excuse too much around a reroute](checkers-added-up-rivals.md)
- [Clocks, or who started last, decided between two caps](clocks-and-boots-ordered-caps.md)
- [Cloned origins stopped each other's streams](cloned-origins-stop-each-others-streams.md)
- [The origin ignored If-Match and If-None-Match](conditional-requests-were-ignored.md)
- [A guard took one group for two when a conflict changed hands](conflict-among-rivals.md)
- [A cut lost base packets behind a key frame](cut-lost-base-packets-behind-a-key-frame.md)
- [A stream that was cut off stayed active, and ended at the gateway](cut-off-stream-ended-at-the-gateway.md)
- [A damaged store lost its bookings in silence](damaged-store-lost-its-bookings.md)
- [The search missed the optimum among long ladders](deals-among-long-ladders.md)
- [Starts waited for streams that were already back](debts-kept-starts-waiting.md)
- [Within its limits, a home could pass its 400 MB](different-ladders-filled-a-homes-memory.md)
- [`airfare doctor` reported dead idle neighbours as heard](doctor-heard-dead-idle-neighbours.md)
- [The doctor missed a relay that could not write](doctor-misses-a-failing-disk.md)
- [`airfare doctor` passed a relay that would not start, or did not shape](doctor-passed-a-relay-that-would-not-start.md)
- [A rollback made a stream of a placeholder, and the next upgrade brought old doubts back](doubts-across-a-rollback.md)
- [Downloads ignored weights under 1](downloads-ignored-small-weights.md)
- [Downloads took a film's base layer at a later relay](downloads-took-a-films-base-layer.md)
- [Equal ladders count many times toward a home's limit](equal-ladders-count-many-times.md)
- [A start evicted a stream after every disk near its link was lost](every-nearby-disk-lost.md)
- [A long task of the relay could fail unnoticed](failed-chores-went-unnoticed.md)
- [A failing or unmounted second disk kept the relay down](failing-second-disk-kept-the-relay-down.md)
- [Faint neighbours kept every start waiting in a village](faint-neighbours-stop-starts.md)
- [Pauses or crashes in a row put off a stall](faults-in-a-row.md)
- [ffmpeg bypasses a village if it opens a channel's DASH manifest at the town](ffmpeg-bypasses-a-village.md)
- [ffmpeg showed a side picture in place of the film](ffmpeg-showed-a-side-picture.md)
- [Some films filled the queue of upper layers](films-in-the-queue-of-upper-layers.md)
- [Films to one address share a queue at later relays](films-to-one-address-share-a-queue.md)
- [Five contrived settings crashed or froze the programs](five-contrived-settings-did-harm.md)
- [One flipped bit changed a booking, and beat the good copy](flipped-bit-changed-a-booking.md)
- [A household's flood of port 7401 took the relay's processor](flood-of-the-relays-port.md)
- [A relay said that it shaped while a flowtable bypassed its rules](flow-offloading-went-unnoticed.md)
- [A start was refused although another client had just followed its stream](followed-and-then-refused.md)
- [A household behind an observing relay forged the base layer's mark](forged-marks-behind-an-observer.md)
- [Forged sources filled the gate on a kernel without `nft_fib_inet`](forged-sources-filled-a-gate-without-fib.md)
- [Forged sources took the gate past its memory limit](forged-sources-filled-the-gate.md)
- [A start evicted a stream whose guard was away for a moment](forgotten-seats.md)
- [A household could get twice its ceiling, or escape it](four-ways-past-a-ceiling.md)
- [A full disk held households to the light rate](full-disk-held-households-back.md)
- [A film became garbage once the origin had lost track of its player](garbage-after-the-origin-forgot-a-player.md)
- [A gate ignored the order to stop](gate-ignored-its-stop.md)
- [A gate stopped an app's stream](gate-stopped-an-apps-stream.md)
- [After 300 s a home went on without its replicas, and overwrote them](going-on-without-the-replicas.md)
- [GStreamer died at a live manifest's refresh](gstreamer-died-at-a-refresh.md)
- [GStreamer was held to an earlier player's decision](gstreamer-was-held-to-an-old-decision.md)
- [Half a character in a billing file ended the relay at every start](half-a-character-ended-the-relay.md)
- [A half-copied film became half a title](half-a-film-became-a-title.md)
- [Half of a stream that was shut out took room from another](half-a-path-took-room.md)
- [`airfare ladder` published half a title](half-a-title.md)
- [Half an AVI, FLV or MXF file became half a title](half-an-avi-became-a-title.md)
- [Three hand edits of the households' file were misread](hand-edits-of-the-households-were-misread.md)
- [Health, the metrics and `doctor` disagreed](health-had-several-definitions.md)
- [Heartbeats and cuts queued behind starts](heartbeats-queued-behind-starts.md)
- [A stream was held to another's grant, or thinned with it](held-to-anothers-grant.md)
- [The audit could crash just after it had solved for the optimum](highs-workers-outlived-their-thread.md)
- [Homes that share a /64 were taken for one](homes-on-one-ipv6-prefix.md)
- [Honest viewers ran out of processor time](honest-viewers-ran-out-of-processor-time.md)
- [Households lost their plans with no word from `check`](households-vanished-from-the-file.md)
- [A huge number in a summary ended the map](huge-number-ends-the-map.md)
- [An interface that was made anew ended streams, or stayed deaf](interface-made-anew.md)
- [A stream was active through a router that forwarded no IPv6](ipv6-forwarding-was-off.md)
- [With Jellyfin's long queries, no steered player played](jellyfins-urls-were-too-long.md)
- [Junk datagrams stalled streams](junk-datagrams-stall-streams.md)
- [After 13 changes of channel, a link never carried a first stream](lanes-of-old-channels.md)
- [Four starts that are answered late](late-answers-to-starts.md)
- [An attempt that was given up undid a later cap](late-caps.md)
- [Chaos passed runs in which a start was late](late-starts-passed-chaos.md)
- [Upper layers wait behind downloads at a later relay](layers-behind-downloads.md)
- [LibreQoS's files were refused or misread](libreqos-files-refused-or-misread.md)
- [After caps were lifted, many viewers stayed at their base layers](lifted-caps-left-viewers-at-base.md)
- [A start that a crash interrupted got a misleading answer](listed-and-then-refused.md)
- [The emulator dated a listing when it arrived](listings-were-dated-when-they-arrived.md)
- [ffmpeg, mpv and villages stayed at the lowest rendition of ordinary live channels](live-channels-stayed-at-their-lowest.md)
- [A live segment changed its number](live-segments-change-their-numbers.md)
- [A relay whose plans outlasted a timeout never ran a stream again](long-plans-stalled-every-stream-for-good.md)
- [A lying relay could fill the map's memory](lying-relay-fills-the-maps-memory.md)
- [The manual's restore overwrote the second disk](manuals-restore-overwrote-the-second-disk.md)
- [A hundred different films overloaded the origin](many-films-overloaded-the-origin.md)
- [Many films wait long at a later relay](many-films-wait-at-a-later-relay.md)
- [A household's 129th request cut its film](many-requests-cut-the-film.md)
- [A film with many subtitles lost most of them](many-subtitles-were-left-out.md)
- [Thousands of waiting caps are answered late](many-waiting-caps.md)
- [Marked packets had no ceiling on the gateway's own LAN](marked-packets-had-no-ceiling-on-a-lan.md)
- [Some files with a byte order mark, or in UTF-16, were refused with no cause](marks-and-utf-16-gave-no-cause.md)
- [Marks are lost for some seconds when a bridged radio's address changes](marks-are-lost-when-a-radio-is-replaced.md)
- [A meeting's end crashed the gate](meetings-end-crashed-the-gate.md)
- [Missing rules were neither reported nor made again](missing-rules.md)
- [The packager published half a film](more-broken-films-were-published.md)
- [Damaged films in more formats were published, and AV1 was refused](more-damaged-films-were-published.md)
- [NAT of a source port passed for a firewall's drop](nat-passed-for-a-firewalls-drop.md)
- [Neighbours swamped a starved relay until it fell silent](neighbours-swamped-a-starved-relay.md)
- [New stamps raised a stream's price, and it gave up a layer](new-stamps-raised-a-price.md)
- [A home that was killed just after it gained neighbours waited for a dead one](new-voters-had-no-vote.md)
- [A rival was raised too soon when the news of a restart was held up](news-of-a-restart-was-held-up.md)
- [nft can abort if it lists a table that is being replaced](nft-aborts-while-a-table-is-replaced.md)
- [nginx held a follower's grants back](nginx-held-grants-back.md)
- [The recipe for nginx counted all IPv4 homes as one](nginx-joins-ipv4-homes.md)
- [No booking was taken while a neighbour stayed off](no-booking-while-a-neighbour-was-off.md)
- [A player cannot seek in a plain `.ts` recording](no-seeking-in-a-plain-ts-file.md)
- [In DASH with no timeline, renditions that were cut differently passed for aligned](nominal-durations-hid-other-cuts.md)
- [A relay that was restarted to observe went on shaping](observer-kept-shaping.md)
- [An old disk answered while the later one was away](old-disk-answered-while-the-other-was-away.md)
- [Behind a queue, a sender kept a rate that had been withdrawn](old-heartbeats-behind-a-queue.md)
- [A relay that was catching up kept the rules from before its crash](old-rules-while-catching-up.md)
- [One address filled the origin's memory](one-address-fills-the-origins-memory.md)
- [One address stalled every viewer](one-address-stalls-the-origin.md)
- [One bad byte voided a capacity file](one-bad-byte-voided-a-capacity-file.md)
- [One bad disk hid a panel, and its stream's name was given away](one-bad-disk-hid-a-panel.md)
- [One damaged block broke the history, or had a whole year set aside](one-damaged-block-broke-the-history.md)
- [One end of a lossy link was impatient](one-end-of-a-lossy-link-was-impatient.md)
- [One flipped bit on either disk emptied both](one-flipped-bit-emptied-both-disks.md)
- [One household took two seats](one-household-took-two-seats.md)
- [One household's ladder kept every stream running](one-ladder-ends-all-reviews.md)
- [One manifest crashed the origin at every start](one-manifest-stopped-the-origin.md)
- [One of two links died, and no stall was reported](one-of-two-links-died.md)
- [One radio's answer ended the gate at every start](one-radios-answer-ended-the-gate.md)
- [One sender disowned a start for which another had an `ok`](one-sender-disowned-anothers-ok.md)
- [One stream's unknown cause stalled all of a program's streams](one-unknown-cause-stalled-every-stream.md)
- [One villager could freeze the village](one-villager-freezes-the-village.md)
- [One villager could take all of a village's channels](one-villager-takes-every-channel.md)
- [A link that failed one way was reported after 3.27 s](one-way-failure-stalls-late.md)
- [An acknowledged stream lost its rank unless somebody had followed it](only-a-follower-saved-a-rank.md)
- [A change of rendition garbled a title with open GOPs](open-gops-were-garbled.md)
- [Other packagers' titles came out wrong](other-packagers-titles-came-out-wrong.md)
- [A group stayed overloaded while its capacity slid](overload-while-capacity-slides.md)
- [A cap that another had overtaken got 503](overtaken-caps-got-503.md)
- [Packets lost their marks while the rules changed](packets-lost-their-marks-while-rules-changed.md)
- [A stranger could pass for the sender of a layered stream](passing-for-a-sender.md)
- [A household's pings came back as control traffic](pings-went-first.md)
- [Plans did not hold until the kernel had made their classes](plans-waited-for-their-classes.md)
- [Some players give up in long outages (open)](players-give-up-in-long-outages.md)
- [A villager took all of the village's channels by reloading playlists](playlists-take-a-villages-channels.md)
- [Playlists that differ only in their query shared a bitrate](playlists-with-one-path-shared-a-sample.md)
- [Policy routing turned all plans off](policy-routing-lifted-all-plans.md)
- [A power cut just after a restore lost the whole store](power-cut-after-a-restore.md)
- [A stream that fitted was preempted for one that had already stopped](preempted-for-a-stopped-stream.md)
- [A preempted stream was told `stalled` late](preempted-on-a-broken-path.md)
- [A film's byte ranges got 404 after the origin's restart](ranges-got-404-after-a-restart.md)
- [The read-only token could kill or stall a relay](read-only-token-stops-a-relay.md)
- [Real-time tests that fail on a busy machine](real-time-tests-on-a-busy-machine.md)
- [Recorded beacons kept two relays apart](recorded-beacons.md)
- [Starts on whole routes were refused as unreachable](refusals-without-evidence.md)
- [A refused change of a booking took effect at a restart](refused-change-of-a-booking-took-effect.md)
- [Starts that fitted were refused beside a starved relay, or in bad air](refused-for-a-short-silence.md)
- [A start was refused for a stream that had stopped 21 s before](refused-for-a-stream-that-had-long-stopped.md)
- [A viewer was refused for its own stream of the origin's earlier run](refused-for-its-own-old-stream.md)
- [Reloads missed the gate, or stopped the next start](reloads-that-missed-the-gate.md)
- [A disk that was mounted again under an idle relay stayed old](remounted-disk-stayed-old.md)
- [A change of rendition skipped or repeated seconds](renditions-that-do-not-line-up.md)
- [An old or empty copy looked current before it was repaired](repaired-copy-looked-current-too-soon.md)
- [A repeated booking was confirmed while only one disk had it](repeated-booking-confirmed-on-one-disk.md)
- [A repeated stop was confirmed while only one disk had it](repeated-stop-confirmed-on-one-disk.md)
- [Replayed polls were answered](replayed-polls.md)
- [Relays across gaps stopped calling each other](replicas-across-gaps-were-not-called.md)
- [Seats changed hands at a restart, and outlived the gate](restart-took-seats-away.md)
- [A restored early backup passed for a new relay](restored-backup-passed-for-a-new-relay.md)
- [A restored store was trusted at its second start](restored-store-trusted-at-its-second-start.md)
- [Resubscribing over a slow link never ended](resubscribing-filled-a-slow-link.md)
- [A booking that came back evicted streams](returning-booking-evicted-streams.md)
- [After a restart, revised ladders blocked all starts](revised-ladders-blocked-starts-after-a-restart.md)
- [The routes can misjudge a /64](routes-misjudge-a-64.md)
- [Changes of route were followed up to 48 s late](routes-were-followed-late.md)
- [RTS/CTS stayed on after a restart](rts-stayed-on.md)
- [Saved prices were dropped before they could be used](saved-prices-are-dropped.md)
- [Saved prices never expired](saved-prices-never-expired.md)
- [Saved prices came back on the wrong group, or at the wrong time](saved-prices-on-the-wrong-group.md)
- [Screens held each other up](screens-held-each-other-up.md)
- [Screens that had left took turns with the stream, while the real viewer waited](screens-that-left-took-turns.md)
- [A stalled stream lost its seats as routes returned hop by hop](seats-lost-as-routes-return-hop-by-hop.md)
- [A start took a stalled stream's air between a heal and the return of the routes](seats-lost-between-a-heal-and-the-routes.md)
- [A start took the air of a link that was down for a moment](seats-on-a-link-that-is-down.md)
- [A booked meeting made a neighbour's call lose packets](seats-shrank-a-calls-share.md)
- [A second upgrade ignored the bookings made in between](second-upgrade-ignored-bookings.md)
- [`send` left its stream running when a proxy turned its WebSocket away](send-left-its-stream-behind-a-proxy.md)
- [`send` stayed stalled after a successor](send-stayed-stalled-after-a-successor.md)
- [`send` stopped another program's stream](send-stopped-anothers-stream.md)
- [`setup` left an empty key on a full disk, and ignored `--data-dir`](setup-left-an-empty-key.md)
- [Lost datagrams squeezed a start in](silent-neighbours.md)
- [A slow home stalled hundreds of streams on whole routes](slow-home-stalls-its-senders.md)
- [Small packets passed plans](small-packets-passed-plans.md)
- [A flood of small packets took part of a film's base layer](small-packets-took-a-films-base-layer.md)
- [A title's sound was out of step with its picture](sound-out-of-step.md)
- [Deals were wrong above 4.3 Gbps](stakes-over-4-gbps.md)
- [A steady flow of starts starved itself](starts-starved-each-other.md)
- [Saved runs that flip between "in time" and a wait of 22 s](starts-that-are-late-after-an-outage.md)
- [Starved relays stall streams on whole routes](starved-relays.md)
- [A busy home forgot a stop after 16 s](stops-forgotten-early.md)
- [At a full home, stops of streams that never ran held up the rest](stops-that-clog-a-full-home.md)
- [Stories that release 1.1.0 passed](stories-that-1-1-0-passed.md)
- [A stranger could fill the log](stranger-fills-the-log.md)
- [A stranger with no token could take a relay's whole processor](stranger-takes-the-processor.md)
- [Strays that kept a queue full were sometimes never found](strays-behind-a-full-queue-were-acquitted.md)
- [After a power cut, the origin's old streams evicted its viewers](strays-that-were-listed-late.md)
- [Of 3,000 streams that were closed at once, half were never stopped](streams-closed-at-once-are-not-stopped.md)
- [Starts were refused for streams that were counted twice](streams-counted-twice.md)
- [After a crash, one stream was shaped to another's grant](streams-swapped-classes-after-a-crash.md)
- [Subtitles kept a playlist past GStreamer's timeout](subtitles-outlasted-gstreamers-patience.md)
- [Sudden heavy loss stalled a stream on slow hops](sudden-loss-stalled-a-stream.md)
- [A home whose machine had been suspended resumed its sender on a dead path](suspended-machine.md)
- [Ten minutes passed for evidence that an absent disk had nothing](ten-minutes-passed-for-evidence.md)
- [An interface never found its 181st neighbour](the-181st-neighbour-was-never-found.md)
- [Stamped events had no heartbeat, and the OpenAPI document lacked two things](the-api-differed-from-its-description.md)
- [The bottleneck was hidden where zones meet](the-bottleneck-was-hidden-where-zones-meet.md)
- [`doctor` called a running relay stopped](the-doctor-missed-a-running-relay.md)
- [The emulator hung on restarting a relay with a large old disk](the-emulator-cuts-a-large-order.md)
- [The forecast took overlapping channels for separate air](the-forecast-ignored-overlapping-channels.md)
- [The gain of doubling a link was no upper limit](the-gain-of-doubling-was-no-upper-limit.md)
- [The gate kept its old settings](the-gate-kept-its-old-settings.md)
- [A next router for each household left many with no plan](the-gate-ran-out-of-links.md)
- [Just after a pause, `sender.grant` was a rate that had been withdrawn](the-grant-in-force-just-after-a-pause.md)
- [`why --at` denied an unlisted private IPv6 household](the-history-denied-an-unlisted-ipv6-household.md)
- [After an upgrade, the history said that a link had faded](the-history-invented-a-fade.md)
- [The largest ledger was never recovered, and takes too much memory](the-largest-ledger.md)
- [The library kept an active rate through a stall](the-library-keeps-a-stale-rate.md)
- [In the library, an older cap landed after a newer one](the-librarys-older-cap-landed-last.md)
- [The recipe for going live lost an event's last seconds](the-live-recipe-lost-an-events-end.md)
- [The map called a full link idle](the-map-called-an-unread-link-idle.md)
- [The map dropped the streams that a restarted home had yet to recover](the-map-dropped-streams-in-doubt.md)
- [The map's page showed old or unknown figures as current](the-map-showed-old-figures-as-current.md)
- [The map showed dead relays as up, or forgot them](the-map-stopped-polling-or-forgot.md)
- [The ledger's model took a revision's 409 for an `ok`](the-model-took-a-conflict-for-an-ok.md)
- [A relay overwrote the classes that the operator's firewall had chosen](the-operators-classes-were-overwritten.md)
- [Beside a dead relay, viewers were told that the origin cannot reach its own](the-origin-blamed-its-own-relay.md)
- [The origin booked a guess in place of a title's base layer](the-origin-booked-a-guess.md)
- [The origin hung as it ended](the-origin-hangs-as-it-ends.md)
- [The origin ignored a stop that came during an outage](the-origin-ignored-a-stop-in-an-outage.md)
- [The origin overwrote an operator's cap](the-origin-overwrote-an-operators-cap.md)
- [The origin sent less than the grant](the-origin-sent-less-than-the-grant.md)
- [The origin showed a private video, and a password](the-origin-shows-too-much.md)
- [The origin's `/health` said that all was well while nobody could watch](the-origin-was-well-while-nobody-could-watch.md)
- [The origin's restart forgot who was watching](the-origins-restart-forgot-who-was-watching.md)
- [The origin could forget a stop, or rank a cap by a wrong clock](the-origins-stops-were-not-synced.md)
- [A paced interface sends faster than its radio](the-pace-is-faster-than-the-radio.md)
- [The packager misreads a film's length, or finds none](the-packager-misreads-a-length.md)
- [The packager took the first sound track, and not the default](the-packager-took-the-first-sound.md)
- [The packager took the wrong track](the-packager-took-the-wrong-track.md)
- [Opening the page of a large library froze the household's film](the-page-of-a-library-froze-a-film.md)
- [The picture was late after a long still](the-picture-was-late-after-a-still.md)
- [The playbook left a new, lone gateway waiting](the-playbook-left-a-lone-gateway-waiting.md)
- [The soak ended when a download began in an outage](the-soak-ended-when-a-download-began-in-an-outage.md)
- [The tower's end of a /30 hid its sector's fades](the-tower-answered-for-a-household.md)
- [The watch page and the demo misled their viewers](the-watch-page-misled.md)
- [Some players got the wrong language](the-wrong-language.md)
- [A moving stream is thinned to nothing, and never told](thinned-while-moving.md)
- [Three kinds of HLS title played from their server, and not through the origin](three-hls-titles-gave-no-picture.md)
- [Three chaos runs were late](three-late-chaos-runs.md)
- [Three more dead streams that stay active](three-more-dead-streams-that-stay-active.md)
- [Three kinds of recording were packed out of step](three-recordings-that-are-packed-out-of-step.md)
- [A film was booked as another title of its folder](titles-in-one-folder-were-confused.md)
- [The files that take tokens could be read by all](token-files-readable.md)
- [A follower was told `stopped`, and the stream then ran](told-stopped-and-then-admitted.md)
- [A link in over 2,048 groups refused and preempted streams that fitted](too-many-groups.md)
- [What a home confirmed after `--trust-disk` was undone](trust-disk-began-no-branch.md)
- [`--trust-disk` was ignored on a damaged store without a word](trust-disk-on-a-damaged-store.md)
- [A caller with the token could take memory and time without limit](trusted-callers-had-no-bounds.md)
- [A reload that turned learning off froze a link's capacity](turning-learning-off-froze-a-capacity.md)
- [After twelve restarts, two histories could not be compared](twelve-restarts.md)
- [Two abandonments with one old disk undid a stop, and lost a start](two-abandonments.md)
- [Two boxes under one name misled their common neighbour](two-boxes-and-their-air.md)
- [A home without a quorum gave out a name that a spare box had](two-boxes-gave-out-one-name.md)
- [Two boxes with one name](two-boxes-with-one-name.md)
- [Relays with different cores granted 160% of the air](two-cores-shared-one-wire-format.md)
- [Two gaps were each given the whole of one cable](two-gaps-each-had-the-whole-cable.md)
- [Two gaps to one relay shared one figure](two-gaps-to-one-relay-shared-one-figure.md)
- [A cap was undone by a history that had not known of it](two-histories-undid-a-cap.md)
- [Of two histories of a ledger, one was always lost](two-histories.md)
- [A home chose the wrong one of two ledgers](two-ledgers.md)
- [Two names with one hash](two-names-with-one-hash.md)
- [After two old disks, a retried start undoes its stop](two-old-disks-forget-a-stop.md)
- [Two old disks outvoted the right one](two-old-disks.md)
- [Two neighbours with old disk images gave a seat away](two-old-images-and-a-seat.md)
- [Two old images outvoted a replica that was off](two-old-images-outvoted-an-absent-replica.md)
- [Two partitions, or a folder in memory, passed for two disks](two-partitions-passed-for-two-disks.md)
- [A proxy on two ports gives one address two streams](two-ports-give-two-streams.md)
- [Two relays kept telling each other that they were unheard](two-relays-kept-saying-that-they-were-unheard.md)
- [A refusal takes just over 10 s when a fade catches two starts](two-starts-in-a-fade.md)
- [Three tests of time lost their draw](tests-that-lost-their-draw.md)
- [A stream kept running that fitted beside each of two unheard rivals, and not both](two-unheard-rivals.md)
- [Two players of one title in one home both froze, on an idle mesh](two-unnamed-players-froze.md)
- [Two chaos runs failed, and were not traced at first](two-untraced-chaos-runs.md)
- [A router's errors were believed of the wrong viewers](unreachable-viewers-in-a-tail.md)
- [Chaos runs that are not traced](untraced-chaos-runs.md)
- [Two relays took the same air although others joined them](upper-layers-beside-an-unheard-relay.md)
- [The radio could crash its relay by asking for the links' use](uses-divides-by-zero.md)
- [Utility stayed low on slow relays](utility-stayed-low-on-slow-relays.md)
- [Utility stayed low on links that wobble](utility-stayed-low-on-wobbling-links.md)
- [Utility swung, or stayed low, where no pool formed](utility-stayed-low-where-no-pool-formed.md)
- [Utility swung, or stayed low, where zones meet](utility-stayed-low-where-zones-meet.md)
- [The valley test failed now and then](valley-test-failed-now-and-then.md)
- [One false ask made an honest relay's datagrams unreadable](version-overflow.md)
- [Viewers got video with no stream](video-with-no-stream.md)
- [Whoever was watching lost their place](viewers-lost-their-places.md)
- [A visitor could fill the map's memory](visitor-fills-the-maps-memory.md)
- [VLC lost an HLS film's subtitles](vlc-lost-the-subtitles.md)
- [VLC starts late with many subtitles behind a slow server](vlc-starts-late-with-many-subtitles.md)
- [Starts that waited beside a dead relay kept the picture low](waiting-starts-unsettle-their-rivals.md)
- [A home waited twice for dead replicas](waiting-twice-for-dead-replicas.md)
- [`airfare stream watch` exited with 2 for an unknown stream](watching-an-unknown-stream-exited-with-2.md)
- [A web page could follow a stream](web-page-follows-a-stream.md)
- [What is left of admission, overloads and late starts](what-is-left-of-admission-and-overloads.md)
- [What only a redirect knows of](what-only-a-redirect-knows.md)
- [Three wrong answers that waiting mends, and what that costs](what-waiting-would-cost.md)
- [`why` vouched for hours in which the relay was off](why-after-a-clock-step.md)
- [`why` denied a stream that waited for a replica](why-denied-a-waiting-stream.md)
- [`why` showed a cap that was not saved](why-showed-an-unsaved-cap.md)
- [After a nearby stream had stopped, `why` named no limit](why-waited-for-an-idle-zone.md)
- [`worst --count 1` said that no link was full](worst-hid-the-full-link.md)
- [Wrong bytes were served as a segment](wrong-bytes-as-a-segment.md)
- [A wrong clock deleted bookings](wrong-clock-deleted-bookings.md)
- [The wrong time was booked](wrong-time-was-booked.md)
- [A zero in a capacity file gave the bare figure](zero-in-a-capacity-file.md)
