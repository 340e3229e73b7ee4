# Faults with cues

## The problem

102 failed runs of chaos were kept as tests. Chaos aims a fault at a moment, such as just after an `ok`, but a saved run kept only the clock time.
A review added one random draw to each relay, and 13 of 14 faults that had followed an `ok` no longer did. So a saved run could pass without reaching its bug,
and any change to the protocol could tip one into or out of a list of late runs. The runs were also large, with a median of 8 relays and 75 events, and the chaos tests took 41 core-minutes.

Replaying them on old commits showed that this had already happened. Runs 28002390, 41000139 and 70007006 were saved together with their fixes, and they pass on the commit before the fix, under that commit's own judge.
They never tested anything in this history.

Chaos also decoded the ledger's manifests and matched its keys, so it could not outlive that ledger.

## What we built

**Cues.** A fault waits for an `ok`, a write, a change of a grant's state or a cut, and its times count from then. All four cross a relay's ports. A cue that never comes fails the test.

**A shrinker** removes loss, jitter, streams, faults, relays, links and hazards for as long as the run still fails. It gives cues first, because taking out the jitter moves every `ok`.
At the end it ties each fault, start and dip to the last thing that happened shortly before it. If that was a request or a fade, the fault keeps its clock time, which cannot drift from them.

**A judge that follows every possible lineup** (`chaos/quorums.py`). It works out from the faults and the `ok`s which neighbours a home may have seated, and excuses a wait only if one such lineup has no quorum.
We compared its first version with the judge that read the disks, on 150 runs with dead relays, by asking both about every home whether or not it waited. They agreed in 329 of 339 cases.
In the other 10 the new one would allow a wait that the disks ruled out, because after rapid faults it cannot know which lineup the home reached. Two refinements followed, and after the first 8 were left. So it is a little more lenient there.
It is also more often right: the old judge wrongly failed run 51000087.

**Lateness as a rate.** A fixed batch allows no wrong answer. At most 1% of its runs may miss a deadline, and 5 or 10% may have a wait that the judge sets apart.

## How the saved runs were replaced

[The script](experiments/cues/replace_trials.py) extracts old commits with `git archive`, and goes back from the commit that saved a run until the run breaks a promise that `938e6bbb` keeps.
The relays and the simulator are the old commit's, and the judge and the cues are those of `fd0d4077`. No bug had to be put back into newer code.
It keeps a smaller scenario only if that breaks the same promise on the old commit, and nothing new at `938e6bbb`. For a bug that was still open, the old commit is `938e6bbb` itself.

86 of the runs became 71 scenarios, with a median of 5 relays and 6 events. 25 have cues, 14 need no crash, pause or partition at all, and the other 32 have faults at clock times.
Each fails on its old commit with its own seed. With five other seeds, 50 fail every time, 11 sometimes, and 10 never.

What this does not show:

- **The same promise is not always the same bug.** We read the scenarios against the journal's account of each run, but traced none in the old code. Where the journal had no account, the table gives the symptom.
- **A scenario that fails with no other seed still depends on its random draws.** Most are backlogs of short streams, which would not shrink. Their cues keep the faults in place, but not the queue.
- **A scenario for an open bug had only one commit to keep it honest.** Runs 50001329 and 50005252 both shrank to a link that comes up just before a start's deadline.

## What fresh runs then found

About 750 fresh runs on the new ledger and the new rule for silent neighbours found three bugs. Each was shrunk, and has a scenario.

| seeds | what happened | cause | scenario |
| --- | --- | --- | --- |
| 10019, 10101, 10206, 10287 | A home listed no streams although it had confirmed some. | It had restarted from a backup that was older than its first neighbour, and so waited for nobody. | `home-on-a-backup-from-before-its-first-neighbour-gives-no-empty-listing` |
| 10308, 30015, 30048 | Streams stayed stalled for 40 s although every relay was up. | A view dropped the echoed list of partners from the feed that they share, so a restarted relay began no read. | `streams-through-a-hub-that-restarts-resume-in-time` |
| 20225 | A start was squeezed into the seats of a home that had crashed just after its `ok`. | The next hop had not heard of the `ok`, and kept no seat on the broken link. The old wait beside any dead relay had hidden that. | `start-beside-a-home-that-crashes-just-after-two-oks-is-not-squeezed-into-their-seats` |

## What we did not do

- **A random sequence for each pair of relays.** It would have changed every test that has jitter, while several parts of the protocol were being replaced. We did not measure it. Most scenarios now have no loss or jitter, so they do not need it.
- **A budget in wall time** for each shrink was a mistake on a busy machine: some got 5% of a core. It now counts processor time.
- **Leaving out runs that were only late** when looking for the old commit was a mistake too. Today's judge sets apart many waits that the old ones failed.

## The table

"Other seeds" is how many of five also fail on the old commit. The scenarios are in `tests/lab/chaos/scenarios/`.

| run | bug | scenario | breaks | other seeds | cues |
| --- | --- | --- | --- | --- | --- |
| 821167 | The seat of a start that was never admitted refused another. | `start-is-not-refused-for-the-seat-of-one-whose-path-broke-before-its-ok` | `refusal` at `a984b09d` | 5 | 0 |
| 823663 | A start that was saved but not answered came back at its rank. | `start-whose-home-crashes-before-the-ok-is-not-squeezed-in-later` | `squeezed` at `a984b09d` | 5 | 0 |
| 904032 | A relay beyond a break thinned a stream that had moved. | `stream-that-has-left-a-broken-path-is-not-thinned-to-nothing-there` | `base` at `a984b09d` | 5 | 1 |
| 904604 | A capacity was rounded down to whole kbps. | `stream-whose-base-layer-just-fits-after-a-fade-is-not-preempted` | `preemption` at `a984b09d` | 5 | 0 |
| 3220657 | A cap that waited kept a deal from being made. | `utility-is-near-the-optimum-while-a-cap-waits-for-a-dead-replica` | `optimum` at `0ad13e6d` | 0 | 2 |
| 3220657 | A request waits for dead replicas. | the same as for 28001870 | `waiting` at `938e6bbb` | | |
| 5600468 | A seat was counted twice. | `start-that-waits-beside-a-paused-relay-is-not-refused-when-it-wakes` | `refusal` at `0f8be3fa` | 5 | 0 |
| 5700141 | A start waited for ever beside a dead relay. | `start-beside-a-link-that-comes-back-without-its-relay-is-answered` | `recovery` at `ff1a2b9b` | 5 | 0 |
| 8810033 | A recovered stream queued behind starts. | `stream-whose-home-dies-with-its-ok-resumes-in-time-among-waiting-starts` | `stall` at `692f1df8` | 0 | 0 |
| 26200045 | A repeated start hid a follower, so a confirmed stream was lost. | `home-that-loses-its-disk-after-an-ok-and-is-cut-off-keeps-the-stream` | `durability` at `11a6a5d4` | 3 | 1 |
| 27010867 | A pause counted toward abandonment. | `home-that-pauses-for-six-minutes-after-a-restart-abandons-no-stream` | `durability` at `c3ad961f` | 1 | 0 |
| 27011636 | Nobody saw a fade at a crashed relay. | `start-beside-a-link-that-fades-while-its-relay-is-down-is-not-squeezed-in` | `squeezed` at `14d27fa2` | 5 | 0 |
| 27012066 | A recovered stream waited for its own seat. | `stream-whose-mesh-loses-power-at-the-ok-does-not-wait-for-its-own-seat` | `stall` at `14d27fa2` | 5 | 1 |
| 28001870 | A cap waits for dead replicas. | `cap-at-a-home-that-loses-two-of-three-neighbours-after-the-ok-is-answered` | `waiting` at `938e6bbb` | 5 | 1 |
| 31000323 | A short silence puts off a refusal. | `start-behind-a-relay-that-pauses-and-then-dies-is-refused-in-time` | `answer` at `938e6bbb` | 5 | 0 |
| 42100018 | A base layer that fitted at 0.95 was preempted. | `five-streams-that-just-fit-after-a-fade-are-not-preempted` | `preemption` at `a984b09d` | 5 | 0 |
| 42201091 | A stream stayed stalled on a whole route. | `stream-whose-route-moves-while-its-home-pauses-resumes-in-time` | `stall` at `a984b09d` | 5 | 0 |
| 42501065 | Utility stayed at 94.5% of the optimum. | `four-streams-on-one-link-reach-the-optimum` | `optimum` at `a984b09d` | 5 | 0 |
| 45100081 | A home with a live neighbour answered no start. | `start-at-a-home-with-an-empty-disk-beside-dead-replicas-is-answered` | `recovery` at `772ddf5e` | 5 | 4 |
| 45100081 | A start waits for dead replicas after a power cut. | the same as for 51000087 | `waiting` at `938e6bbb` | | |
| 50001329 | A start is answered after 10.1 s. | `start-whose-last-link-comes-up-after-8-s-is-answered-within-10-s` | `answer` at `938e6bbb` | 5 | 0 |
| 50002507 | A start that had been listed could be neither refused nor admitted. | `start-that-was-shown-before-a-power-cut-is-answered-in-full-air` | `recovery` at `8fb4b1b0` | 0 | 3 |
| 50002507 | A start waits for a dead replica after a power cut. | the same as for 51000087 | `waiting` at `938e6bbb` | | |
| 50002568 | Utility dips just before a late start is admitted. | `utility-does-not-dip-before-a-start-that-waited-beside-a-dead-relay` | `optimum` at `938e6bbb` | 5 | 1 |
| 50002862 | Utility dips just before a late start is admitted. | `utility-does-not-dip-before-a-start-that-waited-through-a-partition` | `optimum` at `938e6bbb` | 5 | 0 |
| 50002992 | Utility dips just before a late start is admitted. | the same as for 50002568 | `optimum` at `938e6bbb` | | |
| 50003351 | Utility dips just before a late start is admitted. | the same as for 50002568 | `optimum` at `938e6bbb` | | |
| 50005252 | A start is answered after 10.2 s. | the same as for 50001329 | `answer` at `938e6bbb` | | |
| 50006894 | A vote died with its voter, and utility stayed low while starts waited. | `utility-is-near-the-optimum-after-a-replica-reports-and-then-dies` | `optimum` at `780fa84b` | 5 | 1 |
| 50006894 | A start waits for a dead replica after a power cut. | the same as for 51000087 | `waiting` at `938e6bbb` | | |
| 50009413 | A stream resumes late beside a relay with an old disk. | `stream-whose-home-and-neighbour-crash-at-the-ok-resumes-in-time` | `recovery` at `938e6bbb` | 5 | 1 |
| 50009766 | With 450 ms a hop, a stream is active for 3 s while thinned to 0. | `stream-whose-relay-crashes-after-a-fade-is-not-left-thinned-to-nothing` | `base` at `938e6bbb` | 5 | 0 |
| 50014187 | A start is answered after 10.2 s. | `start-in-a-burst-on-a-long-ring-is-answered-within-10-s` | `answer` at `938e6bbb` | 5 | 0 |
| 50016787 | A neighbour was not told that a debt was repaid. | `start-beside-a-relay-that-came-back-with-an-old-disk-is-answered-in-time` | `late` at `0d710fb7` | 1 | 0 |
| 50016850 | A listing came before the retry, and the start was never answered. | `start-that-is-asked-about-while-its-home-catches-up-is-answered` | `recovery` at `b3ada58b` | 2 | 1 |
| 50017152 | A stream that nobody followed gets only free air. | `stream-whose-home-crashes-at-the-ok-resumes-although-its-sender-shows-no-version` | `recovery` at `938e6bbb` | 5 | 2 |
| 50019245 | A stream resumed late. | `stream-resumes-after-its-home-crashes-at-the-ok-and-once-more` | `recovery` at `b3ada58b` | 2 | 1 |
| 50019298 | A stream resumed 1.1 s late. | `stream-resumes-in-time-after-a-power-cut-just-after-its-start` | `stall` at `b3ada58b` | 0 | 0 |
| 50019888 | A link came back without its relay, and its seats counted. | `start-is-not-refused-for-a-seat-that-is-about-to-expire` | `refusal` at `b3ada58b` | 5 | 1 |
| 50025027 | A start that was saved but not answered came back at its rank. | `start-whose-home-loses-its-disk-during-the-save-is-not-squeezed-in-later` | `squeezed` at `cec0a3bb` | 5 | 0 |
| 51000087 | A start waits for a dead replica after a power cut. | `start-at-a-home-that-restarts-without-one-of-two-neighbours-is-answered` | `waiting` at `938e6bbb` | 5 | 0 |
| 52001368 | A start waits beside a dead relay. | `start-beside-a-dead-relay-that-has-no-link-is-answered-in-time` | `late` at `938e6bbb` | 5 | 0 |
| 62001377 | A start waits beside a silent or restarted relay. | the same as for 607601413 | `late` at `938e6bbb` | | |
| 70006364 | A home saves nothing although it has a live neighbour. | `start-at-a-home-whose-only-voter-dies-is-saved-with-its-other-neighbour` | `recovery` at `938e6bbb` | 5 | 0 |
| 71000422 | A stream resumes late. | `stream-whose-home-and-route-lose-power-at-the-ok-resumes-in-time` | `stall` at `938e6bbb` | 5 | 1 |
| 71001764 | A preempted stream resumes late. | `stream-that-a-short-dip-preempts-beside-dead-relays-resumes-in-time` | `resume` at `938e6bbb` | 5 | 0 |
| 71900579 | A start waited in a backlog of short streams. | `start-in-a-backlog-of-short-streams-on-a-ring-is-answered-in-time` | `late` at `53423454` | 2 | 0 |
| 72003766 | A start was refused on a route that had gone 2 ms before. | `start-in-the-instant-of-a-route-change-is-not-refused` | `refusal` at `0f65d660` | 5 | 0 |
| 72102979 | A start waited in a backlog of short streams. | the same as for 71900579 | `late` at `53423454` | | |
| 77001033 | A new deal gained little, and utility dipped while it took effect. | `utility-does-not-dip-for-a-deal-that-gains-little` | `optimum` at `a0b21633` | 5 | 0 |
| 81900792 | Each pause excused a doubt about a broken path. | `home-that-is-cut-off-and-pauses-three-times-reports-the-stall-in-time` | `stale` at `267cd8b2` | 5 | 0 |
| 127700060 | A start is answered after 12.1 s. | `start-whose-route-has-a-relay-that-pauses-is-answered-within-10-s` | `answer` at `938e6bbb` | 5 | 0 |
| 204802810 | A queue of short streams makes a start late. | `last-of-many-short-streams-is-answered-within-10-s` | `answer` at `938e6bbb` | 5 | 0 |
| 301800599 | A relay that woke sent a faded capacity from before its pause. | `start-beside-a-relay-that-paused-in-a-fade-and-just-woke-is-not-refused` | `refusal` at `e896188b` | 5 | 1 |
| 301900776 | A start was queued for 18 s. | `start-behind-one-whose-home-crashes-before-the-ok-is-answered-in-time` | `late` at `02ee3ba8` | 2 | 1 |
| 304600116 | The wait for a turn did not allow for catching up. | `start-in-a-backlog-after-its-homes-restart-is-answered-in-time` | `late` at `f24fc6e1` | 0 | 0 |
| 440000483 | A start that has been listed can be neither refused nor admitted. | `start-that-was-shown-after-its-homes-crash-is-answered-although-it-gets-no-air` | `recovery` at `938e6bbb` | 1 | 2 |
| 440000493 | Utility dips just before a late start is admitted. | `utility-does-not-dip-before-a-start-that-waited-beside-a-paused-relay` | `optimum` at `938e6bbb` | 5 | 0 |
| 606600613 | A start waits beside a silent or restarted relay. | the same as for 607601413 | `late` at `938e6bbb` | | |
| 606700168 | Stopped streams kept their seats. | the same as for 606801285 | `recovery` at `56c5221c` | | |
| 606800014 | A refusal that did not stand made a start late. | the same as for 607600315 | `answer` at `56c5221c` | | |
| 606800014 | A start waits beside a silent or restarted relay. | the same as for 607601413 | `late` at `938e6bbb` | | |
| 606801285 | Stopped streams kept their seats. | `start-behind-short-streams-whose-homes-crash-during-a-save-is-answered-in-time` | `late` at `56c5221c` | 0 | 2 |
| 606902353 | A start waits beside a silent or restarted relay. | the same as for 607601413 | `late` at `938e6bbb` | | |
| 606902559 | Stopped streams kept their seats. | the same as for 606801285 | `late` at `ee97e160` | | |
| 607200210 | A start was late after an outage. | `start-in-a-queue-behind-crashed-homes-is-answered-in-time` | `late` at `c84b3077` | 0 | 0 |
| 607600315 | A refusal that did not stand made a start late. | `start-in-a-backlog-of-short-streams-after-a-partition-is-answered-in-time` | `late` at `56c5221c` | 0 | 0 |
| 607601413 | Starts are late after a power cut. | `starts-in-a-burst-whose-chain-loses-power-at-an-ok-are-answered-in-time` | `late` at `938e6bbb` | 0 | 1 |
| 717400596 | A start was late after refusals had to stand. | `start-after-a-power-cut-among-short-streams-is-answered-in-time` | `late` at `ee97e160` | 5 | 0 |
| 910502976 | Each pause put off the stall by its full length. | `home-that-is-cut-off-and-pauses-twice-reports-the-stall-in-time` | `stale` at `e5e05e9c` | 5 | 1 |
| 910503411 | A start waited for void seats after a fault. | the same as for 912305653 | `late` at `606eac65` | | |
| 910504773 | A start waits beside a silent relay. | `start-beside-a-relay-that-is-down-for-14-s-is-answered-in-time` | `late` at `938e6bbb` | 5 | 0 |
| 910604872 | Utility dips while a deal changes. A late start only hid that. | the same as for 910604872, two streams | `optimum` at `606eac65` | | |
| 910604872, two streams | Utility dips while a deal changes. | `utility-does-not-dip-when-a-wobble-stops` | `optimum` at `938e6bbb` | 5 | 0 |
| 910605969 | A home took every copy for that of another ledger, and stayed stalled. | `home-loses-its-disk-during-its-first-save-then-gets-the-old-one-back-and-resumes` | `stall` at `e5e05e9c` | 5 | 1 |
| 910702488 | A capacity under 1 kbps counted as a link that is down. | `stream-on-a-link-that-fades-below-1-kbps-is-preempted-and-not-stalled` | `stall` at `e5e05e9c` | 5 | 0 |
| 910900352 | A wobble unsettled a deal. | `utility-stays-near-the-optimum-on-a-link-that-wobbles` | `optimum` at `aadffef4` | 5 | 0 |
| 911302536 | A replica that was forgetting a restarted home did not poll it for 13 s. | `home-loses-its-disk-during-a-save-and-lists-its-streams-in-time` | `driver` at `26f70629` | 1 | 1 |
| 911305654 | A start waited for void seats after a fault. | the same as for 912305653 | `late` at `95543646` | | |
| 911405481 | A start waits beside a silent or restarted relay. | the same as for 607601413 | `late` at `938e6bbb` | | |
| 912302131 | A late deal made utility dip. | `utility-does-not-dip-when-a-link-gains-two-percent` | `optimum` at `aadffef4` | 5 | 0 |
| 912305653 | A start waited for void seats after a fault. | `start-whose-home-loses-its-disk-among-other-crashes-is-answered-in-time` | `late` at `95543646` | 5 | 0 |
| 912504205 | A start waited for void seats after a fault. | the same as for 912305653 | `late` at `95543646` | | |
| 912600481 | A start waited for void seats after a fault. | the same as for 912305653 | `late` at `95543646` | | |
| 912803997 | Utility stayed under 95% of the optimum. | `utility-reaches-the-optimum-after-a-home-crashes-soon-after-an-ok` | `optimum` at `e5e05e9c` | 5 | 0 |
| 912902789 | A guard that had just turned busy took a start for a healed partition. | `stream-is-not-preempted-when-starts-replace-stopped-streams` | `preemption` at `e5e05e9c` | 5 | 0 |
| 913205990 | Utility dips while a deal changes. | `utility-does-not-dip-when-several-wobbles-stop` | `optimum` at `938e6bbb` | 5 | 0 |
| 913402145 | A start waited for a void seat. | `start-behind-one-whose-home-crashed-at-the-ok-is-answered-in-time` | `late` at `95543646` | 5 | 1 |
| 1610020746 | A home waited for ever for an idle replica that had died. | `restarted-home-whose-replica-dies-before-it-reports-still-answers` | `recovery` at `ba76896b` | 2 | 0 |
| 1610027681 | A start was refused 1 s after its route had changed. | `start-whose-route-returns-to-a-relay-that-just-woke-is-not-refused` | `refusal` at `2490f10f` | 0 | 0 |
| 1630001409 | Each pause put off the stall. | `home-that-pauses-twice-beside-a-crash-reports-the-stall-in-time` | `stale` at `2490f10f` | 1 | 1 |
| a-crash-just-after-a-fade, seed 28 | A relay crashed before it had announced a fade. | `start-beside-a-relay-that-crashes-just-after-a-fade-is-not-squeezed-in` | `squeezed` at `cbe1b56e` | 5 | 0 |

These 16 runs have no replacement. Under today's judge, they broke nothing on the commit that saved them or on the four or more earlier ones that we tried. We did not replay 909389 and 913102781, whose causes were known.

| run | what is known |
| --- | --- |
| 909389 | The audit's mistake, and no bug of a relay. It judged a start on a route that it never used. |
| 28002390 | A start's number was given twice. `tests/protocol/test_order_of_requests.py` has a direct test. |
| 41000139 | Saved with 28002390. |
| 43000950 | Nobody recorded its bug. |
| 61800085 | The judge's mistake, and no bug of a relay. It did not know of the bound of 20 s. |
| 61801989 | A backlog of short streams, as in 71900579. |
| 61903085 | The audit's mistake, and no bug of a relay. It expected news from a dead relay. |
| 62001295 | Saved with 61800085, and probably for the same mistake. |
| 70006752 | A recovered stream waited for its own old path. `tests/protocol/test_changed_routes.py` has direct tests. |
| 70007006 | The same as 70006752. |
| 77002361 | The audit's mistake, and no bug of a relay. It began a steady state before a home had caught up. |
| 82003714 | The audit's mistake, and no bug of a relay. It left out the conflicts of a crashed relay's link. |
| 606700014 | The audit's mistake, and no bug of a relay. It missed a preemption that lasted no time. |
| 606702115 | A late answer. Nobody recorded its cause. |
| 607701365 | Probably the seats of stopped streams, as in 606801285. |
| 913102781 | The audit's mistake, and no bug of a relay. It dated a wait from an earlier restart. |
