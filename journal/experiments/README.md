Designs that were built and measured, and lost. Each patch adds its design behind constants in `protocol/constants.py`.
[closing-in-on-the-optimum.md](../closing-in-on-the-optimum.md) has their numbers.

| patch | applies to | constants |
| --- | --- | --- |
| `friction-by-layer-size.patch` | `da2f611` | `SIZE_POW`; that commit itself has `REVERT`, `HOLD_OFF_S`, `BID_GAP_S` and `DOUBT` |
| `best-fit-and-prefetch.patch` | `da2f611` | `CUT_POW`, `FIT`, `PREFETCH_S`, `RISE` |
| `turns-and-claims.patch` | `f72f767` | `TURN` (kept), `CLAIM`, `ASK_GRIP` |
| `save-before-the-hold.patch` | `68ce288` | `EARLY_SAVE`; see [coming-back-together.md](../coming-back-together.md) |
| `fewer-copies-and-letters.patch` | `34a7a3b` | `LAZY_RISE`, `LAZY_PREFIX`, `SMALL_FALL`; polls always ride; see [what-control-traffic-costs.md](../what-control-traffic-costs.md) |
| `a-price-on-switches.patch` | `6a1f57c` | `SWITCH`, `KEEP`, `RAISE_WORTH`, `ROOMY`, `SURPLUS`, `CUT_KEEP`, `LEAN`; see [who-may-push-whom.md](../who-may-push-whom.md) |
| `who-may-push.patch` | `69caf18` | `STALE` and `BAR` (kept), `PHANTOM`, `YOUNG`, `SWITCH`, `CLEAR`; the same entry |
| `budgets-ahead.patch` | `aa1e342` | `HOPE`, `BOLD`; see [raising-from-hop-to-hop.md](../raising-from-hop-to-hop.md) |
| `trade-at-standing-prices.patch` | `53d1325` | `STAND_S`, `FORGIVE`; see [calms.md](../calms.md) |
| `turns-for-starts.patch` | `7d0a1b0` | `LOCAL`, `LATE` (both kept), `GHOST`, `SOLE`, `EARLY`, `KEEP`, `QUICK`; see [starts-in-a-queue.md](../starts-in-a-queue.md) |
| `air-for-a-base-layer.patch` | `3f9e7b7` | `BACK=2` and `LZ=3` (kept), `UPPER`, `RUSH`; the same entry |
| `planner-variants.patch` | `7ed8068` | `SOLE`, `BOLD`, `FIRST`, `BLIND`, `CUT_POW`, `RAISE_ROOM`, `START_SHARE`; `FREEZE`, `ALL`, `RELATIVE` (kept); see [a-planner-and-a-grace.md](../a-planner-and-a-grace.md) |
| `give-up-and-ask-again.patch` | `406bb82` | none; see [late-rather-than-wrong.md](../late-rather-than-wrong.md) |
| `wait-for-the-furthest.patch` | `32b77aa` | none; see [the-hold-protocol.md](../the-hold-protocol.md) |
| `the-box-in-use-keeps-its-name.patch` | `912cf633` | none; see [long-identifiers-and-second-boxes.md](../long-identifiers-and-second-boxes.md) |
| `fewer-datagrams-to-a-starved-relay.patch` | `912cf633` | none; see [slow-home-stalls-its-senders.md](../bugs/slow-home-stalls-its-senders.md) |
| `a-pulse-from-end-to-end.patch` | `7ed8068` | none; see [faults-in-a-row.md](../faults-in-a-row.md) |
| `fixed-long-timeouts.patch` | `397edee` | none; see [control-in-bad-air.md](../control-in-bad-air.md) |
| `air-in-advance.patch` | `c5de014` | `ADVANCE_KBPS`; it has a model, `verify/sponsor.py`; see [air-in-advance.md](../air-in-advance.md) |
| `quarantine.patch` | `7f3ac5e` | add `MAX_QUARANTINED = 64`; see [late-rather-than-wrong.md](../late-rather-than-wrong.md) |
| `losers-in-turns.patch` | `007387e` | add `DEAL_TURNS = 3` and `DEAL_TURN_S = 1.8`; see [senders-decide.md](../senders-decide.md#the-dip-when-a-deal-comes) |
| `brake-on-any-long-queue.patch` | `11b9c46` | none; see [a-brake-for-fades.md](../a-brake-for-fades.md) |
| `faint-in-either-direction.patch` | `63177a7` | none; see [neighbours-at-the-edge-of-reach.md](../neighbours-at-the-edge-of-reach.md) |
| `unicast-to-three-readers.patch` | `11b9c46` | none; the same entry |
| `returns-only-when-busy.patch` | `d25a214` | none; see [what-chaos-found.md](../what-chaos-found.md#a-stream-was-preempted-though-nothing-had-changed) |
| `fewer-plans.patch` | `c55855e` | `PLAN_GAP_S`, `BASE_GAP_S`, `IDLE_GAP_S`; see [a-core-to-read.md](../a-core-to-read.md#processor-time) |

    git worktree add ../trial da2f611 && git -C ../trial apply "$PWD/journal/experiments/best-fit-and-prefetch.patch"

`frontier.py` is a model, not a patch, and runs at `6a1825c`: it shows what picture can be had for how many switches.
`plain_annealing.py` is a search for deals that lost; see [deals-that-survive-a-wobble.md](../deals-that-survive-a-wobble.md).
`neighbourhoods.py` is another: it shows how far a calm must look to find the best layers. Trades, which [deals](../deals.md) replaced, are whole at `e326bc1`.
`hidden_news.py` loses the facts about a rival while a conflict changes hands, and `flickering_starts.py` times starts beside neighbours that flicker.
`changing_hands.py` races two guards while their conflict passes between pairs of relays; see [conflicts-that-change-hands.md](../conflicts-that-change-hands.md).
`late_answers.py` measures how close starts come to being answered late; see [answers-in-time.md](../answers-in-time.md).
`power_cuts.py` counts the homes that a power cut leaves stuck, under either quorum for two witnesses; see [dead-witnesses.md](../dead-witnesses.md).
`time_to_come_back.py` times a stream's return after each kind of fault; see [coming-back-in-time.md](../coming-back-in-time.md).
`chain_of_ranks.py` finds how deep a chain of preempted streams comes back in time; see [a-second-reading.md](../a-second-reading.md).
`preemption_rules.py` plays the rules of preemption that lost; see [preemption-is-a-state.md](../preemption-is-a-state.md).
`price_law.py` draws the plot in `the-price-law.md`, at `987dcbae`.
`a-new-field.patch` applies to `639d2e1`, and lost nothing: it is [a new reader's exercise](../a-core-to-read.md).
`wifi_capacity.py` plays rival estimators and Wi-Fi queues on ns-3, and `one-channel-for-each-reader.patch`, which applies to `102210d`, is a way to address datagrams that lost; see [learning-capacity.md](../learning-capacity.md).
`households.py` puts 3,000 households behind one gate, and `households-in-background.patch` applies to `26445f0`; see [a-gate-for-households.md](../a-gate-for-households.md).
`heartbeats-first.patch`, `put-off-lazy-work.patch` and `ticks-of-25-ms.patch` apply to `6a1825c` in that order, and `plan-only-for-air-taken.patch` to `23b7da5`; see [slow-down-do-not-collapse.md](../slow-down-do-not-collapse.md) and [what-a-relay-spends.md](../what-a-relay-spends.md).
`lending-by-bytes.patch` applies to `a161fcd`, and is the first prototype of lending. `lending-variants.patch` applies to `9f0b629`, and has the variants of the design that replaced it, each behind an environment variable such as `AF_KEEP`; see [lending-airtime.md](../lending-airtime.md).
`newest-copies.patch` applies to `606eac6`, and has the variants behind the environment variables `FIRST`, `FIRSTB`, `SOON` and `CALM`; see [what-bounds-the-picture.md](../what-bounds-the-picture.md).
`crowds-and-margins.patch` applies to `a5013a5`, and has that entry's later variants. It reads them from a dictionary `K`, in a module `knobs` that you write.
`lazy-steps-and-fewer-rises.patch` applies to `c2d6b53`, and has three independent changes, one in each file; see [what-a-relay-spends.md](../what-a-relay-spends.md).
`restart-bbr.patch` applies to `ba76896`; see [gstreamer-and-the-last-freezes.md](../gstreamer-and-the-last-freezes.md).
`deals-and-names/` has three patches that apply to `e7089d44` and a script; see [mends-of-the-deals.md](../mends-of-the-deals.md).

| folder | what it has | entry |
| --- | --- | --- |
| `ledger/`, `ledger-faults/` | the ledger's first model and checker, and scripts that play faults on it | [a-ledger-that-only-joins](../a-ledger-that-only-joins.md), [breaking-the-ledger](../breaking-the-ledger.md) |
| `silence/` | the first patch for silent neighbours, and the mends and limits that lost | [reading-at-either-end](../reading-at-either-end.md), [limiting-the-floods](../limiting-the-floods.md) |
| `gate/` | a prototype of standing fences, and load tests | [a-gate-that-fails-open](../a-gate-that-fails-open.md) |
| `real-setups/` | real meshes' routing, in namespaces | [thirteen-real-setups](../thirteen-real-setups.md) |
| `plan/` | checks of `airfare plan` against the simulator, and other ways to choose its links | [a-forecast-in-seconds](../a-forecast-in-seconds.md) |
| `cues/` | the scripts that turned saved runs into scenarios | [faults-with-cues](../faults-with-cues.md) |
| `outside-in-six-parts/` | a pass of the outside runs in six parts | [independent-check](../independent-check.md) |
| `outside-check/` | the scripts of the outside check of 4.0, which `all.sh` runs side by side | [the-outside-check-of-4.0](../the-outside-check-of-4.0.md) |
| `prompt-lanes-beside-an-advertisement.patch` | two economies of the transport, taken back for the default core | [changed-tests-of-2.0](../changed-tests-of-2.0.md) |
| `chaos/` | restarts in full meshes with lopsided links | [the-stewards-rarer-wrong-answers](../the-stewards-rarer-wrong-answers.md) |
| `three-of-five.patch` | commits on three of five replicas | [a-power-cut-stalled-a-gateway](../bugs/a-power-cut-stalled-a-gateway.md) |
| `every-written-start-is-admitted.patch` | a recovered home ranks every saved start | [an-interrupted-start-was-never-answered](../bugs/an-interrupted-start-was-never-answered.md) |
| `every-restart-waits.patch` | a restarted home waits for every former neighbour | [ten-minutes-passed-for-evidence](../bugs/ten-minutes-passed-for-evidence.md) |
| `leases-for-both-directions.patch` | a lease on a slow route needs both directions of each link | [a-stale-rate-on-slow-hops](../bugs/a-stale-rate-on-slow-hops.md) |
| `wider-margins-for-a-late-end.patch` | a cut's margin widens when a fall puts the overload's end past its deadline | [cutting-at-once](../cutting-at-once.md) |
| `preempt-without-waiting.patch` | no preemption waits for a roll call, or for the other end of a link | [cutting-at-once](../cutting-at-once.md) |
| `rush-preemptions.patch` | a slow relay passes preemptions on ahead of its other urgent work | [ending-every-overload-in-time](../ending-every-overload-in-time.md) |
| `a-long-stand-in.patch` | a relay that stands in after a warning stays steward for 20 s | [a-rooftops-rules-in-the-lab](../a-rooftops-rules-in-the-lab.md) |
| `settle-early.patch` | the Linux radio ends its first wait once every remembered neighbour has answered | [a-recovery-costs-what-has-changed](../a-recovery-costs-what-has-changed.md) |

The entries describe the rest.

| files | entry |
| --- | --- |
| `aimed_chaos.py` | [what-chaos-found](../what-chaos-found.md) |
| `choosing-paths/`, `steering-on-linux/`, `steering.patch` | [choosing-paths-by-price](../choosing-paths-by-price.md), [steering-packets-on-linux](../steering-packets-on-linux.md), [leaving-steering-out](../leaving-steering-out.md) |
| `dated-answers.patch` | [a-late-report-got-a-full-grace](../bugs/a-late-report-got-a-full-grace.md) |
| `deepest-fades.patch` | [a-fade-under-a-twentieth-preempted-nobody](../bugs/a-fade-under-a-twentieth-preempted-nobody.md) |
| `faults_at_the_peak.py` | [listings-were-dated-when-they-arrived](../bugs/listings-were-dated-when-they-arrived.md) |
| `kick-off/` | [the-kick-off-on-real-relays](../the-kick-off-on-real-relays.md) |
| `origin_cost.py` | [swapping-only-verified-segments](../swapping-only-verified-segments.md) |
| `pending-starts-yield.patch` | [cutting-at-once](../cutting-at-once.md) |
| `plain-routers/` | [routers-with-no-relay](../routers-with-no-relay.md) |
| `random_revisions.py` | [revising-a-stream](../revising-a-stream.md) |
| `seventeenth-hop/` | [a-loan-that-lapsed](../a-loan-that-lapsed.md) |
| `several-machines/` | [a-region-on-several-machines](../a-region-on-several-machines.md) |
| `starve_a_home.py` | [slow-home-stalls-its-senders](../bugs/slow-home-stalls-its-senders.md) |
| `unreadable-neighbours.patch` | [mixed-versions](../mixed-versions.md) |
| `upgrade/` | [upgrading-a-running-mesh-to-2.0](../upgrading-a-running-mesh-to-2.0.md) |
| `viewers_after_a_power_cut.py` | [successors](../successors.md) |
| `cut-deep-for-a-wobble.patch` | [what-is-left-of-admission-and-overloads](../bugs/what-is-left-of-admission-and-overloads.md) |
| `one-zone-for-a-cable.patch` | [the-hop-that-the-packets-take](../the-hop-that-the-packets-take.md) |
