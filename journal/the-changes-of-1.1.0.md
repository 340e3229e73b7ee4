# The changes of 1.1.0, in full

This was its part of the changelog. It describes `938e6bbb`.

It is not released yet. It still uses wire format 2 and store format 1, with the added fields that are named below. Until every relay nearby is upgraded, some of these changes have no effect, and a start that competes with others may take longer.

- **After its home has restarted, a stream has its rank only if a sender has followed or capped it, or its `ok` had arrived 13 s before the crash.** The library, the gate and the origin always follow.
  A stream that nobody follows costs one more commit then. Any other stream resumes only in free air, until a follower shows a version from before the restart.
- A start that was saved but never answered evicts nobody after a crash, however late its sender asks again. `airfare stream start` now sets `unanswered`.
- Starts are answered sooner after a fault. A sender that asks again can say how long it has waited, with `?waited_s=`.
- A home that waits to recover its ledger saves the newest copy that it has found, so the loss of that neighbour's disk no longer loses the streams.
- Two relays can no longer take the same air when a conflict passes from one pair of relays to another.
- A relay that is short of processor time reads cuts and heartbeats first.
- A relay whose plans take a second or more carries fewer streams, and stalls the rest as `busy`. It used to stall them all for as long as they were there, and still does if its other work is too slow as well.
- A link with under 1 kbps preempts its streams, where it used to stall them.
- Late in a steady state, streams keep their layers unless a new deal is better by over 4%.
- Relays hear sooner that a capacity has risen, which gives a better picture in crowded air, for about 6% more control traffic.
- A home no longer waits for good for an idle replica that has died unnoticed, and no longer refuses a start whose route has only just changed.
- RTS/CTS covers frames from 199 bytes, and control datagrams to hidden senders are best effort, so that a call cannot jam a village. The gate tells films from downloads better in a crowd.
- The origin carries GStreamer through a long outage, reads ahead in a village, and no longer overflows a long path's queue in a fade.
- A call that crosses a relay with several hidden neighbours no longer jams the channel. The RTS threshold that relays set, and write to `rts_file`, is now 199 bytes and not 999.
- Downloads get more of the idle airtime, and `gate.download_weight` is 0.036 by default. A starved household's queue is shorter, and it keeps its stream.
- A gate that restarts stops its old streams side by side. In turn, 100 of them could take 36 s.

## Saved changes

- **One old disk of any age, or an empty one, no longer loses a confirmed start, cap or stop,** however long the neighbours that have it stay away. A home names up to five voters, writes to two, and hears all but one at a restart.
  With under three, it writes to one and hears all. docs/ledger.md has the rules.
- That costs availability. A restarted home whose voters stay dead takes new streams after 315 s, as before, but keeps its old streams stalled until they are back, and `GET /v1/streams` gives 503 meanwhile.
  That now includes a home with two neighbours of which one is dead, which used to resume after 13 s. A home with one live voter of three or more saves nothing. A start that was first sent before the restart, or that has neither `waited_s` nor a number, waits up to 615 s. `--trust-disk` ends each wait.
- After a power cut, a home gives a missing voter 12 s to boot. If two old disks outvote it all the same, its stops and caps take effect when it is back, and so do its starts that are followed, capped or repeated within ten minutes. Such a restart raises the first number of the grants' versions by 1,000. One with `--trust-disk`, or that goes on with an empty disk and without a proof, raises it by 16,000.
- **Two histories of a home are merged,** whichever has the higher version. So a home keeps the starts, caps and stops of a replacement box, of a spare that ran beside it, and of a neighbour that two lost disks had hidden.
  A manifest lists 12 incarnations for that, in about 15 bytes each, up to four ranges of earlier ones, and any unread neighbours that another history's redirects have named. A saved session has two stamps, of about 16 bytes together. Release 1.0.0 drops all these. A stream that returns this way runs until it is abandoned, even if its sender has gone.
  After a recovery that may have missed a copy, the first repeat of a stop costs a write.
- A stream that only a spare box has abandoned goes on when its sender follows it, unless the home has restarted with a disk that could be a backup. Until then, for up to five minutes, `GET /v1/streams` gives 503.
- A home no longer waits for a dead neighbour because it was killed just after it gained others, or for the old name of a renamed one. A new neighbour becomes a voter up to 2 s later for that.
- A home with over 12 neighbours resumes its streams in doubt when the absent ones are back. One asker's stop that a late replica brings back no longer ends another asker's different stream. After a plain stop has cancelled a start, that asker's own stop gets `conflict`.
- A second merge of a spare's history no longer stops a stream from 1.0.0 that the spare never had, unless the home has restarted since the first. [That can cost such a stream a stop](bugs/a-start-of-1-0-0-has-no-date.md) that only a third history had made and forgotten.
- The log says that `--trust-disk` does not apply to a damaged store.
- A neighbour that is upgraded after its home stores the whole of that home's ledger at once.
- A manifest always fits in a datagram, however long the neighbours' names are.
- What a home confirms after `--trust-disk` on a restored backup is no longer undone when the forgotten replicas return.
- A relay that was set up with `--new` answers 503 until it has heard a neighbour, and recovers its streams if one remembers it. So a copy of its disk from before its first boot loses nothing.
- The first start after the upgrade, and a recovery that must hear every neighbour, raise the first number of the grants' versions by 51, and leave a gap (see below).
- A backup from before the upgrade loses nothing, unless 1.0.0 went on without all of the replicas that it names. Then its stops and caps take effect when a later replica is back. The first start after the upgrade waits for every replica. If one is dead, it takes new streams after five minutes, and its old ones wait for that replica or for `--trust-disk`.
- Such a recovery leaves a *gap* in the manifest, which keeps three, for up to 165 bytes. It costs a write when it closes. For ten minutes, a follower of an unknown stream whose version lies in the gap gets 503 and not 404, and `GET /v1/streams` gives 503 while it follows.
  A follower with no version gets 503 too, if it came during the recovery and a voter is still missing. Meanwhile a repeated stop costs a write. The home's store has a new folder of keys, `missed/`, which 1.0.0 ignores.
- The status has `in_doubt`, `missing_voters` and `salvaged`, and `airfare doctor` reports them.
- A very large ledger is sent in parts, and so can be recovered.
- A replica whose write takes over 2 s is replaced. The store makes a checkpoint within 10 s of a write, for up to three more syncs in 10 s.
- A follower with a false version holds up only its own stream, once every neighbour has reported, or if no voter has restarted too. A neighbour that reports an absurd incarnation is ignored.
- A home's pauses do not count toward abandonment, the wait for a late replica, or the ten minutes for which a stop is remembered, and begin none of them again. Each pause lengthens them by up to 2 s more, and a stop is remembered for 601.5 s.
- A restarted home that finds a higher copy which may be of a rival history, as after a rollback, waits for the neighbours that can tell. Only their return or `--trust-disk` ends that wait.
- Manifests, reports and saved sessions have new fields at their ends, and a neighbour that comes or goes costs up to two more writes. Release 1.0.0 drops those fields. So a home that is rolled back, or whose
  neighbours are not yet upgraded, is sure only of that release's durability, and a rollback lets the streams that were in doubt run, even after the next upgrade.
  One of which only the name is known is kept under `unknown/` in the store, where 1.0.0 does not see it.
- A home that is rolled back with over 4,096 streams and recent stops takes no start for up to ten minutes, and forgets its oldest stops early.

## Requests and the library

- After a restart, listings and `why` wait for up to 1.5 s for the sender of a start that may not have been answered, so that it can still be refused.
- `why` shows only a cap that is saved. `send` hands a paused program no rate from before the pause.
- **Every stop is saved, even of a start that is pending, refused or yet to arrive.** That name is then refused as `cancelled` for ten minutes. So the stop of an unknown name still gets 404, but takes a commit, and gets 503 while nothing can be saved.
- `airfare stream watch` exits with 1 for an unknown stream, and no longer with 2.
- No stop is forgotten early. A home keeps 8,192 streams and stops together, where it kept 4,096 with at most 512 stops, which takes up to 30 MB more. Beyond that starts wait, so a home takes 7 to 13 starts a second in the long run.
- Starts and caps can be numbered, with `?number=` and the new answer 428, so that an attempt which arrives late undoes nothing. The library numbers them, which costs each one more round trip to its home. A 1.0.0 home ignores numbers and `?asker=`, and gives none of this protection.
- A saved session has a new last field, of 5 to 35 bytes, and a stream's first follower costs one more write. Release 1.0.0 drops the field: a stream that is recovered from such a copy needs a follower with a version to have its rank.
- A start that was never answered evicts nobody after a crash, even if it is repeated without `unanswered`, or only followed.
- A start whose route keeps breaking and changing is refused as `unreachable` after 7.5 s, where it waited for as long as that lasted.
- A stream that is recovered or moving takes free air up to 94.6%, and not 92%. So does a start from a 1.0.0 home.
- The stop of an unknown name gets 503 once its home holds 6,144 streams and stops, so that the rest of the room goes to starts.
- A start that another sender repeats takes one more commit, unless its stream has been followed or capped. The first sender can then no longer have it refused after a crash.
- Nor can it if the session was saved by 1.0.0, or recovered from a replica that runs it, since that release does not record who else had an `ok`. Without room, its retry waits.
- **A start is never withdrawn once its stream has been listed, and gets no `ok` without room after a crash.** A repeated start of a recovered stream that was never followed or capped gets 503 `busy` until the stream runs, where it got `ok` and a stalled stream.
  If its start said `unanswered`, such a stream costs one more commit, at its first listing, summary or `why`, or else 13 s after its `ok`. While nothing can be saved, that listing or `why` gets 503, and the summary leaves the stream out.
  A start that was saved without `unanswered` is never withdrawn, even if a retry says it.
- A start is saved only while a sender waits for its answer. If none has asked for 1.5 s after its airtime is reserved, it is dropped.
- A start or a cap with no number takes effect only once its sender's machine has acknowledged the first byte of the answer, so an attempt whose reset was lost undoes nothing. That costs a round trip, and up to 40 ms on a connection that is kept alive.
  The relay numbers such a request itself, so a cap that another has overtaken gets `ok`, and one that repeats the present cap takes a commit.
- The first follower of a stream that was started as `unanswered` waits for a commit, unless it shows a version of that stream, as the library does. An `invalid` cap of such a stream comes without its grant.
- A stop takes `?asker=`. With it, a `send` that has had no answer no longer stops another program's stream of the same name, except at a 1.0.0 home. If a 1.0.0 replica has dropped the asker, its own stream is left until it is abandoned.
- The library applies no grant that waited while its process was paused, rejects an invalid name without stalling its other streams, retries a proxy's 408, 425 and 429, and stops a stream whose subscription is turned away.
- Server-sent events tell nginx not to buffer them. A summary has the new field `incomplete`, and the map then keeps that relay's earlier streams as `unknown`.
- A cap is answered while other caps keep coming. It may wait for one more commit.
- The library keeps no rate that it is not following or that is from before a suspend, does not disown the start of a program's earlier run, and stops every stream that is closed, 256 at a time. Closing a `Client` waits for those stops, and with over 256 of them, for up to two minutes in which its home answers none.
- A start or a cap that is at odds with a pending start waits for that to be decided. It used to get `conflict` or `invalid`, even if that start was then refused.
- A closing `Client` waits for `closing_s` (two minutes) while its home says to ask again for a stop, and for 17 s if the home is paused. `sender.grant` is a stall at once after a pause.
- Saved prices wait until their links are in use again, and are written when any one of them moves by 30%. One that is still unused ten minutes after every neighbour is back is forgotten.
- The status, `airfare doctor` and the metrics report an idle neighbour as silent after 15 s without a beacon, and not 40 s.

## Admission

- A start is refused only for a load that its groups really had: a stream that changes its route counts once, and streams that never ran together are not added up. The last of a backlog of very short streams can therefore wait for over 10 s.
- A second start no longer lets a waiting one into the upper layers of an unheard relay. An echo has one more field, `usage_is_bare`, which 1.0.0 skips.
- A link that changes its channel in a restart keeps its streams' air from new starts.
- A stream keeps its seats on its old route until it runs on the new one, for up to 10.5 s, so a detour with no room no longer lets a start take its air. A start that needs that air waits, or is refused, as behind any stalled stream.
  A flow's state and its terms have new last fields, `sending` and `lapsed`, which 1.0.0 drops. Where they are missing, seats beyond a break are not freed early.
- A start is no longer refused for the seat beyond a break of a stream that had not run for 10.5 s. It waits for that seat to lapse.
- **Two relays that hear of each other only through others apply the rule of preemption together,** so in most cases a stream that resumes or is rerouted, or a fade, no longer overloads their air until the loss ends. The known issues have the cases that are left.
  Beside a silent relay that had streams, a stream can take up to 2 s longer to resume, or 4 s if that relay answers. An inquiry has one more field, and a testimony and an echo two each. A roster names the other end of each stream's link. Beside 1.0.0, which answers no inquiry, nothing is gained.
- A link that comes back while the relay at its far end is dead no longer prolongs the seats beyond it, which could get a start refused.
- **No start is squeezed in while a neighbour's datagrams are lost,** for 40 s, and for as long as that neighbour's beacons arrive. Starts beside it take only a share of the air, and the others are told to ask again.
  That includes starts beside a dead relay, for 40 s. In the `faults` scenario, 7 of 411 starts were answered after more than 10 s, where none was before.
- **No start is admitted while a link with seats may have faded unseen.** Beside a silent relay that had streams, or onto which one may have been rerouted unseen, every start waits until other relays have vouched for it, which usually takes a few seconds.
  If they cannot, as when one of its neighbours is out of reach, or it or one of those runs 1.0.0, starts wait for 40 s, or for as long as its beacons arrive. Two live relays that hear of each other only in that way also fit their upper layers to what the other takes. That adds two kinds of part, `Inquiry` and `Testimony`, and two fields to an echo. A restarted relay's debt grows with the fades of its links.
  Polls have the new fields `fades` and `debts`, echoes have `unsure`, and the store has a new key, `busy links`. Base loads of 5% or less are now saved too. The cost in picture and in syncs has not been measured.
- **A stalled stream keeps its seats while it has no route, and on a link that is down or has faded while its guard was away.** A start that needs the air of a link that has just gone down waits for up to 14 s.
  The seats also outlast a heal that comes before the routes, and a restart of either end of a link that is down. Every start beside that end then waits for up to 12 s, unless the link returns.
  Capacities have the new field `was_kbps`, and lists of neighbours have `faded`. Release 1.0.0 skips both.
- A pending start that is then refused no longer preempts a stream in a fade, except at a guard of release 1.0.0. If it is admitted, that preemption comes later, and on a long path it can miss the 2 s.
- After a relay has booted with an empty disk, starts near it wait until its streams are back, for up to 12 s, unless it was set up as new.
- On an emulated radio, a relay that has lost its disk admits no start beside a neighbour that has yet to speak, for up to 40 s, as on a rooftop.
- A recovered stream that nobody follows leaves what restarted relays owe, so it evicts nobody. If a relay upstream stays down, it can stay stalled for 12 s in fairly full air.
- Starts leave air for a crashed neighbour's streams at the last capacities that it advertised, even if it crashed just after a fade. More starts may wait beside it.
- **No start takes the seat of a stream whose guard or home was away for a moment.** A start that does not fit beside a restarted relay's old streams waits up to 12 s for them.
  The wait ends as soon as they are all back or stopped, which relays tell each other in a new kind of entry, `Reopened`. That takes up to nine small messages on each link after a start, a new field in echoes, and a new key in the store,
  `upstream neighbours`, which a relay and its linked neighbours write when one of those first sends it a stream. Beside a relay of 1.0.0 the wait takes its full time.
  Nothing is owed for a neighbour that had gone out of range. The store is written when a neighbour with streams leaves the range or returns.
- A recovered stream that nobody follows no longer waits 10.5 s for its own seats to lapse.
- Raises wait 3 s longer for a neighbour that has just fallen silent, and upper layers keep out of its airtime for 20 s. A stream that starts or resumes beside a relay that has just died may stay at its base layer for that long, which lowers the picture in `faults` from 0.945 to 0.928.
- A start is refused as `unreachable` only at the last moment, 8.9 s after it was first sent, if a link or a relay of its route is down. That took about 2 s, and refused starts that had only met a burst of loss. Beside a relay that is short of processor time it is told to ask again.
- Two faint Wi-Fi neighbours learn through a third relay that they have dismissed each other, so starts beside them wait less. That takes two new kinds of frame, which 1.0.0 ignores.
- A preempted stream is told `stalled` within 3 s even if a second relay dies with the news.
- A conflict between two nearby links is no longer overlooked when it passes from one pair of relays to another and the news is lost.
- `airfare chaos` exits 3 if no run failed, but an answer was late within the bounds of a known issue.
- Polls, budgets, echoes and a stream's terms have new fields, and the store has a new key, `base loads`. Release 1.0.0 skips them, so it neither keeps to its share nor says what it has: these guarantees need both sides upgraded.
  The new key costs 50 to 70% more syncs.
- The audit keeps the seats of a stream that has no route.
- The audit judges `squeezed` and evictions in bad air too, counts seats on the links of a relay that was away, and accepts only a change in a stream's own groups as the cause of its preemption.
- After a relay has restarted, its streams keep their air downstream, and its neighbours raise nothing, until their senders have stalled. That delays starts and resumptions there by up to 1.4 s.
- A start toward a neighbour that keeps saying that it is short of processor time is told to ask again, and is not refused.
- No start is refused for a stream that stopped over 6 s ago, however long its sender has been asking. Such a start waits instead.

## Sharing the air

- When a relay in mid-path restarts at once, no stream is raised into the air of base layers that crossed it until their senders have stalled. That air is free up to 1.8 s later. Beside the restarted relay, upper layers wait about a second longer than base layers.
- Two unheard neighbours that last heard each other [count together](bugs/two-unheard-rivals.md) in the rule of preemption. If they have since ceased to, a stream can be preempted needlessly until the loss ends.
- A viewer who is refused again and again no longer keeps steady streams from their optimum, except beside an idle relay or one of 1.0.0. A start beside such streams is admitted up to 0.7 s later on slow hops.
- While two boxes run under one name, their common neighbours admit no start and carry only base layers. They used to squeeze starts in.
- A stream that comes back from a stall or a preemption preempts others only after 2.5 s, since it could do so for the sake of a stream that had gone. A preempted stream names the group that keeps it out now.
- Streams whose old and new routes share a busy link move without a stall. A rival of 1.0.0 counts their base layers twice there, and may cut its own upper layers during the move.
- Busy links, and long ladders beside short ones, come within 5% of the best allocation. Every contested group now gets a deal, however many streams and homes it has, which costs about 20% more control traffic on a steady network, and a few more switches.
  The search has changed, so homes of different releases can disagree on a deal, which costs picture until all are upgraded.
- Deals are right at rates over 4.3 Gbps. A stake has a new field for that, which is sent only at such rates. A relay of 1.0.0 on the path drops it.
- Cuts outrun a capacity that keeps sliding, and a raise that crossed a fade far from its home is taken back. On a fading evening that costs about 0.4 point of picture, and 8% more switches.
- Two nearby relays whose names have the same hash no longer crash a neighbour or admit starts into the same air. `airfare doctor`, `/healthz`, `airfare_duplicate_name` and the status's new `same_hash` report them,
  and one of the two takes a random tag, so that both work as usual. Its streams stall once, for about 2 s. Two relays with the very same name are found and parted in the same way, if their links conflict, after 15 s.
  Polls, pongs and lists of neighbours have new fields for that, which 1.0.0 skips, and the disk has a new key, `tags`. A relay beside one of 1.0.0 cannot change its tag. If neither can, nothing starts or speeds up around them until one is renamed.
  A relay with a random tag that is rolled back is heard again after a few seconds, and its namesake then takes a random tag.
- `airfare_missing_voters`, `airfare_streams_in_doubt` and the alert `RelayCannotSave` show a home that waits for a neighbour's copy, as it does after its only neighbour has been renamed.
- A relay goes on by itself after a second one has run under its name, and keeps the changes that either has confirmed. Their common neighbours start afresh once for that.
  A datagram to a neighbour that has not addressed its sender for 5 s now carries the sender's epoch and name. A home does not give up on absent replicas while its namesake runs.
- A stream whose sender is too far away for another cut to be in time goes to its base layer at a fade of over 2% that overloads its group. That applies from its sixth link on, and nearer while a capacity slides. It cost a fading evening up to 0.9 point of picture.
- A lower cap takes effect when it is saved, with its `ok`, and no longer while it waits.
- A stream that changes route waits until its old path has heard of that, so it is never thinned to nothing without being told. Offers have a new field. A move off a path through a relay of 1.0.0 takes 2.1 s longer, and a break of the old path during a move shows as a momentary stall.
- A start that is kept waiting keeps its place while its sender goes on asking, and no longer lowers its rivals every 20 s.
- A link in over 2,048 groups no longer refuses or preempts a stream that fits.
- The audit's `overload` also fails a group that stays over 95% for over 2 s while its capacity keeps falling. `airfare chaos` draws busy trunks from seed 10^12 on.

## Stalls, busy relays and the API

- A hung disk raises `DiskFailing`, by the new metric `airfare_disk_failing`. A reload kills a starting relay only in its first 0.2 s, and not in its first second.
- **A stream stalls within 3 s of a fault that lasts, however many relays crash or pause with the news.** Routes now carry pulses, a new kind of entry. They cost 38% more control traffic on an `evening`, and 2% more at a busy gateway. A route through a 1.0.0 relay works as before, and so does one beside a relay that is starved of processor time.
- **A relay that is seconds behind with its work is still heard, and still cuts in time.** Its steps are bounded in time as well as in work, and heartbeats, pulses and cuts go first. It does not restart its protocol after a step of its own of up to 2.1 s.
  A request's 9 s now count from its arrival, so such a home answers 503 to more of a burst.
- Crashes in a row are reported within 3 s on hops that were once quick, and beside relays that were starved a moment ago. A quick hop that carries streams is probed every 20 s, and when a new route uses it.
- A relay passes pulses on at once after a pause, so that short pauses in a row seldom end a lease.
- A relay that lies to the map can no longer hide or displace honest ones.
- A link that fails one way is reported within 3 s. A suspended machine counts as paused.
- A slow home no longer makes hundreds of its senders stall. It puts off garbage collection while it is behind, which can take 25 MB more.
- The answer to a start has a new field, `slow`. If it is true, the library begins the stream with its subscription's first grant, up to 2.9 s later, so that it does not stall at once.
- The read-only token may hold 32 connections. Its requests get a fifth of the relay's time at most, and so do strangers'. The map takes 256 connections, and keeps at most 150 MB of what relays tell it.
- A lease that has ended begins again only with a new pulse. Where every relay of a long path takes 0.7 s for a step, a needless stall therefore lasts about 5 s.
- The origin and the map hang up on a request with `Transfer-Encoding`, since a broken chunk could fill their memory, or a relay's.
- Without a token, a web page cannot follow a stream. Strangers cannot write tracebacks to the log, stall streams with junk datagrams, or have a recorded poll answered twice.
- A link still works after many changes of channel. A relay no longer crashes when a rival link goes down in a burst of news, and the map no longer crashes on a huge number.
- A crash is reported within 3 s on a long, slow path whose air was bad until a few seconds before. A slow link that loses 80% of its datagrams now sometimes stalls its streams.

## Rooftops and the gate

- A gate takes up changes to `relay.toml` and to its token when its relay is restarted. A renamed or replaced neighbour is a next hop within seconds, and not after 40 s.
- `airfare doctor` checks `api.read_token_file` and `api.host`, and warns of a relay that should shape and does not.
- **Marks from a neighbour that does not shape are checked.** Beacons say whether their sender shapes. From any other relay or router, a mark counts only on the way to a stream's destination, up to the
  reserved rate. A relay of 1.0.0 does not say, so until it is upgraded, a gate's streams and calls lose their priority beyond it. The rules are in the table `inet airfare_demotion`.
- A film keeps its class at later relays for every address of its `match`, such as an IPv6 household's second screen. A stream's terms have the new last field `destination`, of 1 to 45 bytes, which 1.0.0 drops.
- **A household that is cut off is unreachable behind any uplink, even at a public address.** A relay remembers the public prefixes that it has routed into the mesh or to a LAN, in `mesh-prefixes` in its
  `data_dir`. It reads the whole routing table for that, at most every 10 s. A private address behind a default route with no gateway, as through a VPN, now needs a route of its own.
- A stream stalls if it is routed over one of two links to a neighbour, and that link fails, once the relay that sends it over that link is upgraded. A failure in one direction is noticed only if both relays are upgraded.
  A link that falls silent is first probed by unicast, ten times a second, so lost multicasts do not condemn it.
- A relay builds its queues before it grants anything, so it starts later by that time: 0.15 s on a quiet server. After a crash, the old rules last 5 s at most. A relay that takes
  longer to catch up then drops the packets of its own layered streams until it has, unless those rules were 1.0.0's.
- At a home that shapes, followers hear of a raise or a resumption only once the kernel has it, so later by a run of `tc` and one of `nft`. Cuts, and the answers to requests, do not wait.
- A cut no longer shortens a layered stream's queue until that has drained, so base packets behind a key frame come late and are not lost. To catch up, that queue may send 6% over its grant, for five minutes at most.
  A sender that marks all as base and ignores the cut gets no such help.
- **A layered stream's packets must come from the machine that started it, or from the one that the start names** with `?source=` (`--source`, `Stream.source`). Any others are traffic with no grant.
  **If you start a camera's stream from another machine, you must now name the camera.** A layered stream has the new fields `source` and `asked_from`, in listings and in its saved session.
  Release 1.0.0 ignores the parameter and drops the fields. A stream that it saved, or that is recovered from a replica that runs it, accepts packets from anywhere until it is stopped.
- A start that is repeated from another address lets a layered stream's packets come from there too, which takes one commit. Listings show up to two such addresses as `repeated_from`, and a saved session has them as a new last field, which 1.0.0 drops.
- A home that is catching up after a restart or a power cut drops the layered streams that are on its disk, and goes on dropping those that are in doubt.
- Marks are kept behind a bridged radio that rewrites MAC addresses. That takes one more run of `nft` every 5 s, and two a second while a neighbour is new, or behind such a radio.
- One of two links to a neighbour gets each beacon by unicast too, once multicasts have proved nothing for 4 s.
- **A household's flood no longer stalls streams or costs base packets.** ARP and neighbour discovery have a class of their own, and a paced interface sends no faster than `iperf3 -u` measured, which is 3 to 6% slower than before.
  On a nearly full link, streams that borrow give up part of their grants, but none of their base layers, while other traffic and a gate's small packets use their 5% and 10%. If base layers and streams that do not borrow fill it, those two are sure only of what is left.
- **Upper layers and calls no longer wait behind downloads at later relays.** Streams that borrow are marked 2 and not 6, and have a queue of their own there. Those with a base layer to keep, as the origin's have, are marked 3, and have a queue for each viewer's address. A call goes with the small packets.
  The queues for upper layers and for borrowers hold at most 0.5 s of a paced link each, where they held 1,000 packets. Many films on a slow link can wait longer. Release 1.0.0 treats these marks alike, so its queues, and the borrowers of its homes, are shared as before.
- A gate holds nobody to the light rate while its home has no room for more of its streams. Downloads with no stream are then not limited, as when there is no gate.
- After a crash, no stream is shaped to another's grant while the rules are replaced. Streams resume later by one run of `nft`.
- A thin or a lower pace no longer waits for the relay's periodic check of its rules.
- `shapes` is false while any rule is missing, and missing rules are tried again every 5 s. `/v1/status` has `disk_failing`, and the gate holds nobody to the light rate while that is true.
- A grant or a thinning no longer takes the layers of another stream to the same address and port. While two such streams cross a relay, a fade is thinned only to the layers of the better one.
- The gate counts 16,384 households in all, where it was 65,535 in each pool, and ignores forged sources. Without the kernel's module `nft_fib_inet` it counts those too, and logs a warning. It no longer stops an app's stream whose name begins with `gate `.
- A relay's ICMP, and its replies to packets marked CS6, no longer go first. The kernel drops datagrams to port 7401 that are not from a mesh link.
- Recorded beacons cannot keep two relays apart. A beacon may be up to 192 bytes longer while they are being played.
- `origin.env` and `map.env` can be read only by root. An upgrade takes that right from other users too.
- A mark from a relay that only observes counts only for the streams that come by that relay.
- A gate stops at most five streams a second after a burst of 1,000, and starts none while its home lists 6,500 streams and stops. A quiet household may so keep its stream for longer, and a new one wait for its own.
- A gate that restarts stops its old streams together, and not in turn.

## The origin

- Two stock players of one title in one home divide their share, where both used to freeze. A film plays on when its manifest's signed URL has expired, so revoking only that URL no longer ends it.
- A GStreamer that is started again misses no segment, and a title whose bitrates have changed is booked with the new ones. A key whose query a player escapes is found.
- **A household is now an IPv4 address or an IPv6 /64**, and gets one stream. `--households CIDR=LENGTH` gives other lengths. Each address is still a household if the origin's machine
  has an address in that /64 or a route to a part of it (more than one address, if a router has the whole /64), or `--subnet` names a part. **If homes share a /64 and none of that shows it, set `--households PREFIX=128`**, or they all share the stream of whoever asked first.
- A household's requests wait once they have taken 5 s of processor time, and then a fifth of a core or 100 a second. Behind a proxy too, it may have 128 under way.
  Its connections are closed if it sends over 200 kB of requests a second. **Behind nginx, add the new limits in docs/video.md**, which do that there.
- Paths are put in one spelling as they enter, and a server behind the origin is asked for their normal form (RFC 3986). A signature over a needless escape such as `%7e` no longer matches.
- In a DASH film with no timeline, the origin checks the cuts by the segments' timestamps. That takes two short reads for each segment above the lowest rendition, once for all viewers.
- A key is served although the server signs its URL anew in each playlist. Its URL at the origin has the new parameter `airfare-key-seal`.
- The origin keeps 500,000 segments of the playlists that it makes from DASH. Beyond about 15 long films in use at once, it works them out again.
- Streams are named `video-ORIGIN-RANDOM`. An origin stops those that its earlier run left, but not those left by 1.0.0. It waits until the relay has twice listed them as not `followed`, a new field, which takes 3 s. A viewer that finds no room meanwhile waits, and is tried again.
- While a relay that enforces grants is down, a new viewer waits and then gets 503, where it used to get video with no stream.
- A change to a title with another base layer may stop the old stream first. That costs about 2 s, and the new start may be refused.
- A further screen that the household's ladder has no room for gets a higher ladder at once. It used to be told `preempted` for up to a minute after a change of title.
- A village asks the town `?airfare-is-channel` before it fetches a title, which costs a channel's first viewer one or two round trips. A town of 1.0.0 says yes to every title, so upgrade both.
  A village serves only the files that it can find in a manifest, and sends all other requests to the town, such as those for sound in WebM. It limits how fast one household can have old segments fetched.
- A village takes at most two channels for one household. It sends that household to the town for a third, with `?airfare-in-town`. A town of 1.0.0 sends it back, so that channel then does not play.
- More titles get 501 on the server-chosen URL, and play from their ordinary URL: those whose renditions differ in any cut, in their numbering or in their sound. For live HLS that takes two more short reads for each segment, and timestamps in their first 32 kB.
- A resumed download gets the whole segment if the origin is not sure of its rendition, as for each segment that it first sends within 30 s of its own start. A moved part of a title, or a file that ends within a segment, is a 502.
- A DASH manifest with one track names its title in each segment's URL, as `?airfare-segment-of=`, so its player decodes rightly after the origin's restart, a long pause, or another film in the house.
- A file's own name always gives its own bytes, so a resumed download cannot be spliced. A player that opens one rendition's playlist directly keeps that rendition, as from any server. A village sends it to the town for any but the lowest.
  A player that got a DASH manifest with one track from 1.0.0 keeps the lowest rendition until it opens the title again.
- Behind a relay that enforces grants, a new viewer's first video waits for one `GET /v1/status` to the relay, and for up to 0.1 s more. The origin repeats that twice a second until the start is decided, and up to ten times if many starts come.
- `airfare ladder` checks and syncs every file before it publishes a title.
- `airfare ladder` keeps the sound in step when a source's tracks begin apart, and refuses a half-copied MP4, Matroska, AVI, FLV or MXF file. Make such titles again.
- `airfare ladder` refuses a half-copied film whose file already has its full size. If a film's sound or picture ends early, it adds silence or holds the last picture, since browsers stopped there. Make such titles again.
- `airfare ladder` refuses a `.ts` file of whole packets that ends in more zeros than a recorder pads with, as a half-copied one does. If such a recording is whole, `ffmpeg -i padded.ts -map 0 -ignore_unknown -c copy whole.ts` drops the zeros. Write an `.m2ts` file as `.m2ts`, or it can lose its sound.
- `airfare ladder` keeps picture and sound in step through dropouts, splices and damaged timestamps in MPEG-TS, MPEG-PS and Ogg. It reads such a file once more, which takes about 5 s for each hour.
  That includes joined clips with no picture or with long stills. It refuses a recording whose timestamps contradict each other, and says where.
- A DASH title's renditions are those of its main picture. Tracks for fast forward, and other pictures, are passed on as they are.
  A film that has SD and HD in separate sets needs the property `adaptation-set-switching` to keep both as renditions. Without it, the film can be refused on a slow link, or be shown only in SD.
- If a DASH title repeats its picture in two codecs, VLC, mpv and ffmpeg are shown only the one in which the origin can step up. That is H.264, unless the other has a much smaller picture.
- A live DASH manifest keeps its number of tracks for a viewer, although a key frame comes late or the server falters. ffmpeg and mpv get one track however it is cut, and all of them if its encoding keeps the origin from choosing.
- A village no longer stays at the lowest rendition of a live DASH channel that lists its higher ones a segment later, as ffmpeg does with `-tune zerolatency`.
- GStreamer that is given a live DASH manifest is first redirected to a marked URL, so that it is not sent on to HLS in the middle.
- When the origin chooses for ffmpeg or mpv, it shows them only a DASH title's main picture. They could pick a side picture or the track for fast forward in its place.
- Renditions in MPEG-TS that differ in their codecs no longer stand in for each other. If a playlist has no `CODECS`, finding that out takes two short reads for each segment.
- The origin no longer changes rendition in a title with open GOPs, as x265 makes by default, since that garbled frames. The server-chosen URL answers 501 for it.
- `airfare ladder` encodes a film with over 0.5 s between two frames without B-frames, since its picture could end up seconds late.
- `airfare ladder` takes a source's default sound track, where it took the first.
- A layer of `airfare ladder` has the rate of its rendition's busiest three segments, and not of its average, and the manifests state that rate. A title with still stretches reserves more, and no longer freezes in its busy ones. Make such titles again.
- Players that the origin chooses for keep an HLS title's WebVTT subtitles on its ordinary URL. Files named `.webvtt` are served.
- The playlists that the origin writes keep the source's default language, so the numbers of a title's sound tracks may change.
- A village passes on the town's 410 and 503, and holds its viewers while the town is silent or has no route. A server with no route is a 504. A stream that the relay has abandoned is an outage, and no longer gives 410.
- Screens of one household are paced by their shares, and not by their connections. The origin asks a server for the rest of a download that the server has cut.
- The recipe for nginx has a new line for IPv4 on a socket for both kinds of address.
- The origin asks for a start for 70 s, and not 30, while its relay answers `busy`. So a viewer is served beside a dead relay.
- A server's `WWW-Authenticate` reaches the player. Screens that have left no longer take turns with a household's stream.
