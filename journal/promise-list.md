# Every promise, and whether it holds

These are the project's goals (B) and the promises of its documents (D), with the verdicts of `make outside`, a check that was written apart from the code.
[promises.md](../docs/promises.md) and the linked pages have the exact terms. A goal is checked in its plain form, even where a proved limit narrows it.

**At `41a1802c`, 136 of 192 runs kept every promise, 50 were only late, and 6 were wrong.** [The journal](independent-check.md#all-the-runs-at-41a1802c) has the details.
Two show [a proved limit](../docs/promises.md#proved-limits), a *long loss*: rivals lose every datagram for over 20 s with no way round. In three, two disks go back in time while the right one is off. Those are now only late: their streams stall until it is back.

**Wrong** means a wrong answer, and **late** a right one that took too long. "Known" means that no run showed it, but [a known issue](../docs/known-issues.md) or proved limit does. "Held" is no proof, and "in part" says what the runs could see.
`make outside ARGS=a-name` repeats a run, and `a_name()` is a check in [tests/outside](../tests/outside) that every run must pass. A row names at most two of its checks.

## The project's goals

| id | promise | verdict | checked by |
| --- | --- | --- | --- |
| B1 | An admitted stream gets its base layer whenever the admitted base layers fit. | **wrong**: after dips | `service()`, `resume()` |
| B2 | A start whose base layer does not fit is refused. | **wrong**: long loss | `squeezed()`, `seated()` |
| B3 | When base layers no longer fit, a deterministic rule preempts streams. | **wrong**: long loss, and as B1 | `preemption()` |
| B4 | A preempted stream is told so. | held | `causes()` |
| B5 | No stream runs below its base layer. | **wrong**, known: deep fades on 802.11 | `base()` |
| B6 | Within 2 s of a change of capacity, no group's load is over 95%. | **wrong**: long loss | `overload()`, `long_overloads()` |
| B7 | After 30 steady seconds, utility is within 5% of the optimum. | **wrong**: 72% and 89% in two runs, whose causes have since been fixed | `optimum()` |
| B8 | A confirmed start survives any crash. | held | `durability()` |
| B9 | A confirmed stop survives any crash. | held | `finality()` |
| B10 | A confirmed cap survives any crash. | held | `caps()` |
| B11 | A restarted relay resumes from its saved prices. | held | `prices()` |
| B12 | No sender applies an older grant after a newer one. | held | `versions()` |
| B13 | A stream that is cut off is reported as stalled. | **wrong**, known: as D11 | `stalls()`, `preempted_on_a_break()` |
| B14 | On 7 slow hops, 250 senders neither oscillate together nor overrun a queue. | in part: not the queues | `six-hundred-relays` |
| B15 | When a link loses 60%, its 80 streams slow before a buffer overflows. | **late**, known: paused relays | `eighty-streams-through-a-fade` |
| B16 | The promises hold while groups overlap and change. | **wrong**: as B3 | `shifting-hearing` |
| B17 | It works for 600 relays with 250 streams, and for 1,000 emulated relays. | in part: 600 relays | `six-hundred-relays` |
| B18 | There is no central controller. | **late**: as D10 and D13 | `answers()` |
| B19 | Prices rise under overload, and rates follow from prices and utility. | held | `prices-rise-and-fall` |
| B20 | It is written in Python. | held | |
| B21 | A kill, pause, partition or restart may cost time, but never a right answer. | **wrong**: as B2 and B22 | `any-fault` |
| B22 | A relay with an old or empty disk catches up before it votes or answers. | held | `empty-disk-and-an-undiscovered-replica` |
| B23 | Confirmed data is never lost. | held, once the right disk was back | `flipped-bit-and-a-late-replica` |

## Admission, preemption, stalls and answers

| id | promise | verdict | checked by |
| --- | --- | --- | --- |
| D1 | No start, raise or reroute overloads a group while neighbours can talk. | held | `any-fault-rerouted` |
| D2 | B6 holds for changes of hearing too, and no backlog passes 0.5 s. | in part: not the backlog | `shifting-hearing` |
| D3 | Within four hops, a second fall does not restart the 2 s. | **wrong**, known: a fall that goes on | `one-fall-after-another` |
| D4 | A start never evicts anyone. | **wrong**: long loss | `starts-while-a-home-restarts` |
| D5 | A start leaves alone the air of streams that ran in the last 10 s. | **wrong**: long loss | `detour-with-no-room` |
| D6 | A start is not refused on a whole route whose base load is 90% or less. | held | `admission()` |
| D7 | A start that only waits for other starts is never refused. | held | `flood-across-a-slow-relay` |
| D8 | In settled air, streams run by priority, then age, then name. | **wrong**, known: long loss | `preemption()` |
| D9 | A preempted stream is back within 10 s of fitting. | held | `chain-of-preempted-streams` |
| D10 | A stalled stream is back within 10 s of its route being whole. | **late**: by 49 s without replicas, 85 s in a flood | `follower-with-a-false-version` |
| D11 | A break is reported within 3 s, even if further relays die. | **wrong**, known: beside starved relays, or slow hops that fail one way | `stall_reports()`, `stall_bound()` |
| D12 | Longer series of crashes and pauses delay that to 5.6 s at most. | held | `crashes-toward-the-home` |
| D13 | A request is answered within 10 s, if all within two hops works. | **late**: by 29 s | `caps-in-a-row` |
| D14 | After a restart, a start waits 5 s with `new_name`, and otherwise until the home has heard its recent neighbours. | **late**: by 2 s | `follower-with-no-version` |
| D15 | A stream that has had its `ok` keeps its rank across a restart. | held | `sender-late-after-a-restart` |
| D16 | A start that was saved but never answered evicts nobody. | held | `start-asked-again-after-a-crash` |
| D17 | A relay that is short of processor keeps its streams and cuts, and makes starts wait. | **wrong**, known: as B1 | `slow-processors` |
| D18 | A stream runs on its old route until the new one is reserved. | held | `paths()`, `moves()` |
| D19 | Base layers, durability, versions and prices survive any loss, delay or clock. | in part: no clock jumps, and no stream runs on a route of over 2.5 s | `harsh-air` |

## [The ledger](../docs/ledger.md) and the disk

| id | promise | verdict | checked by |
| --- | --- | --- | --- |
| D20 | `ok` means that the change is synced on the home and its quorum. | held | `no_false_ok()`, `quorums-of-five-replicas` |
| D21 | A failing disk gives no false `ok`, and delays no cut. | held | `unwritable` |
| D22 | Answers stay right with one old disk, and empty or restored ones. | held | `late-neighbours` |
| D23 | A change is in force as soon as any disk or receipt that has it is heard. | held | `flipped-bit-and-a-late-replica` |
| D24 | A stream whose cap no disk has is stopped as `lost`, unless the disk is trusted, and others go on. | held | `follower-of-a-lost-commit` |
| D25 | Deaths of replicas cost nothing while a quorum is left. | **late**: by 45 s | `replicas-that-die-in-a-row`, `a-rooftop-stays-dark` |
| D26 | A forgotten replica undoes nothing that was confirmed after `--trust-disk`. | held, since older streams take no cap | `start-after-trust-disk` |
| D27 | A relay with an unwritable disk carries others' streams, and recovers by itself. | held | `unwritable()` |
| D28 | A damaged store is set aside and recovered. An unreadable one is left untouched. | in part: damaged stores | `bad-files` |
| D29 | A stream is abandoned only after 300 s with no follower. | held | `followers-that-come-and-go` |
| D30 | A stop is remembered for ten minutes. | held | `start-again-behind-600-stops` |

## [The API and the library](../docs/api.md)

| id | promise | verdict | checked by |
| --- | --- | --- | --- |
| D31 | Every request is idempotent. | **wrong**, known: unnumbered caps in a tunnel | `second-client` |
| D32 | Each try gets an HTTP answer within 10 s. | **late**: by 0.2 s in a flood | `replies()` |
| D33 | Error statuses are true, and rejected requests change nothing. | held | `wrong-requests` |
| D34 | A refusal names its cause, and leaves nothing running. | held | `listings()` |
| D35 | A stopped stream never runs again. | held | `finality()` |
| D36 | A follower gets every change, and a heartbeat every 0.3 s. | **late**, known: starved relays | `signs_of_life()` |
| D37 | A sender that keeps the rules never uses air that was given away. | **wrong**: long loss | `relay-in-mid-path-that-is-back-at-once` |
| D38 | Bad names, bad ladders and oversized requests are rejected. | held | `wrong-requests` |
| D39 | A relay takes all that its limits allow, and refuses more. | **late**: as D32 | `more-requests-than-a-relay-takes` |
| D40 | `/healthz` is 200 exactly when the relay is healthy. | in part: disks and formats | `hung-disk-at-a-replica` |
| D41 | `why` gives the cap, price, next layer and limiting hop. | held | `prices-rise-and-fall` |
| D42 | `airfare stream` exits with the documented statuses. | held | `exit-statuses` |
| D43 | The library keeps the sender's rules. | held | `library` |
| D44 | `send` starts, reconnects, retries if asked, and stops when closed. | in part: not the pauses | `sends-closed-at-every-stage` |
| D45 | `Client` retries, and never lands an old cap after a newer one. | held | `late-copies-of-requests` |

## [The enforcer](../docs/operating.md) and [the gate](../docs/gate.md)

| id | promise | verdict | checked by |
| --- | --- | --- | --- |
| D46 | A matched stream is shaped to its grant, with a queue of 0.1 s or ten frames. | **late**: a slow stream's queue | `packets-held-to-a-grant` |
| D47 | Relays drop layers above the grant, and never the base. | **wrong**, known: paused relays | `layers-of-a-deaf-sender` |
| D48 | The more specific match wins, and equal matches share their grants. | held | `matches-that-overlap` |
| D49 | Control packets go first, other traffic keeps 5%, and false marks are cleared. | **wrong**, known: full links | `flood-of-marked-packets` |
| D50 | A relay restores its rules, removes them when it stops, and keeps an operator's queue. | in part: HTB, not CAKE | `rules-in-the-kernel` |
| D51 | A household behind a gate has a fair share, and no limit on an idle mesh. | held | `household-at-a-gate` |
| D52 | No household is cut off. | in part: not when preempted | `downloads-on-a-full-mesh` |
| D53 | Downloads get no viewer refused, and small packets go first. | held | `downloads-on-a-full-mesh` |
| D54 | Within 5 s of a gate's or relay's death, households have 90% of their unshaped speed. | held | `gate-that-dies` |
| D55 | Unused airtime is lent, and taken back within 0.25 s. | held | `airtime-that-is-lent` |

## [The origin](../docs/video.md)

| id | promise | verdict | checked by |
| --- | --- | --- | --- |
| D56 | Each address gets one stream, however many screens it has. | in part: not behind a proxy | `households-at-an-origin` |
| D57 | It answers with the documented statuses, and serves viewers that it cannot manage. | in part: 503 and 410 | `origin-that-is-killed` |
| D58 | When it paces, it is at most a round trip ahead of the grant. | in part: short paths | `greedy-viewer-through-a-fade` |
| D59 | It holds requests through a stall, and stops a stream that is left. | in part: the stops | `origin-that-is-killed` |
| D60 | It fetches only media, and only from its upstream or where that redirects it. | in part: the paths | `hostile-viewers` |
| D61 | It trusts only a stated proxy, and no metric names a viewer or title. | in part: the metrics | `households-at-an-origin` |
| D62 | One address cannot slow the others. | held | `hostile-viewers` |
| D63 | A file's URL gives that file's bytes, and every frame decodes as encoded. | not checked | |
| D64 | A village fetches each live segment once, and gets no viewers 5 s after its death. | **late**: by 0.14 s | `live-channel-in-a-village` |
| D65 | Seven stock players ride out a fade and a restart. | not checked | `make players` |

## [Upgrades](../docs/install.md#upgrading), operating and [the map](../docs/operating.md#the-map)

| id | promise | verdict | checked by |
| --- | --- | --- | --- |
| D66 | Each 3.x works beside the one before, and the stores of 1.x and 2.0 open whole. | held, beside a mock 3.1 | `make upgrade-test` |
| D68 | Relays with no common format say so, and share the air. | held | `neighbours-with-no-common-format` |
| D69 | The mesh key can be changed while streams run. | held | `any-fault` |
| D70 | A bad setting is named and refused, and `airfare doctor` changes nothing. | in part: not `doctor` | `exit-statuses` |
| D71 | The packages install, upgrade and remove, and only `purge` deletes data. | held | `make deb-test` |
| D72 | A relay keeps within 400 MB, and 400 kbps of control traffic. | in part: memory | `greedy-reader` |
| D73 | A fresh clone works, no emulated relay outlives its launcher, and the audit's exit status is true. | in part: not the clone | `launcher-and-audit` |
| D74 | The map only reads, and listens on loopback by default. | held | `map-on-a-budget` |
| D75 | It keeps within its budget, and dead relays delay no others. | held | `map-on-a-budget` |
| D76 | It shows each relay's true state, and remembers dead ones. | in part: not `unhealthy` | `map-of-a-troubled-mesh` |

## Security

| id | promise | verdict | checked by |
| --- | --- | --- | --- |
| D77 | Garbage, forged and replayed datagrams are counted and dropped. | held | `soundness()` |
| D78 | The API needs a token from other machines, and with `token_file` from its own. | in part: `token_file` | `tokens` |
| D79 | The read-only token changes nothing. | held | `tokens` |
| D80 | A client with no token cannot tie up a relay. | held | `hostile-requests` |
| D81 | No member can make a relay's tables grow without bound. | held | `member-who-floods` |

## Long routes and [mixed meshes](../docs/mixed-meshes.md)

| id | promise | verdict | checked by |
| --- | --- | --- | --- |
| D84 | Every promise holds on 16 hops that take 1.44 s one way. | held | `faults-on-the-sixteenth-hop` |
| D85 | A tail is admitted, priced and stalled like any link, and grants name it. | **wrong**, known: dropped pings | `tails-under-faults` |
| D86 | A gateway with no neighbour confirms what its own disk has synced, and keeps it. | held | `lone-gateway-that-is-killed` |
