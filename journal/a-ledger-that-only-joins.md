# A ledger that only joins

## The problem

The ledger began as a log with quorums. Each fault that a quorum cannot survive then got a mechanism of its own: doubts, gaps, branches, terms, referrals, salvage and merges. It grew from 816 lines to 2,777, and `Ledger` had 38 fields.
It had 33 known issues, of which several lost confirmed changes. One of its last fixes saved 3,402 starts in random stories by newly losing 120 stops. Its models had never covered the merge.

The cause was the data. In a log, a missing session may have been stopped and forgotten, or never seen. So two copies can be compared only through their histories, and each bound on the size of a history was a way to lose something.

## The options

| option | outcome |
| --- | --- |
| Keep the log, and stop when histories conflict. | The smallest code. But a restored backup or a spare box then needs an operator, and one side's confirmed changes are thrown away. |
| A version vector beside the rows. | A missing row then means "deleted", so a copy is valid only whole. |
| A copy on every neighbour, with no lineups. | A gateway would write 121 cards at each commit. |
| Senders vote. | Another program can stop a stream while its sender is away. |
| **Facts that only grow.** Forgotten streams leave exact ranges of ids, and quorums say only when the home may answer. | Chosen. [docs/ledger.md](../docs/ledger.md) has the rules. |

The design was first checked as a model, which is in [experiments/ledger](experiments/ledger/results.md) with the five designs that failed there. The model's checker is now `verify/ledger`, and runs the product's `Book`.

## What the product changed, and what each change gains

| change | why, or what it gains by itself |
| --- | --- |
| A commit is a position in one ordered conversation. The model compared whole copies. | The ledger's steps for one cap take 1.5 ms with 100 streams and 2.3 ms with 3,000, with the session's step and on a loaded machine (`experiments/ledger/scale.py`). |
| The model's rule that a name is free only once `gone` is committed was deleted. | Its mutant survived 10,000 stories. A commit of a later start now implies all earlier facts, so the rule did nothing. |
| Unseated neighbours keep only the panels, and not the roster. | A hub with 528 neighbours writes its roster to five disks and not to 528. Any quorum of seats has it. |
| A follower is answered from the last committed row. The model waited for the newest. | A stream can be followed while its cap waits for a quorum. |
| A store has an identity. | A restored copy counts as an empty disk, so two of them make the home wait and not answer wrongly. |
| A stop is dated in uptime, which the home saves every minute. | A restart adds at most a minute to a stop, and not ten. The time of day would forget stops early on a board with no clock. |
| Abandonment is a counter that can be undone, and the row is hidden for a week. | A spare box no longer ends a stream whose sender kept asking, even if the home has restarted since. That case was an expected failure before. |
| A row that loses its name passes its stop or its cap to the same start's later row. | After two old disks, a retried start made a second row, which the first one's stop never reached. The old ledger's tests found that. The model had counted it as beyond its bounds, and never asked for more. |
| The roster records a neighbour that was given up unread. | A follower with an older version then waits, where it got 404. Stops are hidden and not dropped, so a returning start cannot outlive them. Five cases of the old tests needed this. |
| A start can be refused with no working panel. | A home whose only link is down says `unreachable`, and not 503 for ever. |
| A repeated start waits up to 7.5 s for its path. | It gets an active grant if there is room, and not first a stalled one. |
| A dead seat stays only as the third of three. | With two dead seats of five, the next death stopped all commits. |

## What failed on the way

- **Any abandonment by another run could be undone.** That was rejected on paper: after a plain restart, a stream that had been listed as stopped could run again.
  The rule that was kept needs evidence on the home's own disk. The checker then found, in seed 6,886, that an older backup followed by a newer one gives the same evidence. That is limit 4.
- **A backup from a home's first moments** named no panel and said that there were no strangers, so the home listed nothing at once. Chaos found it in 2 of 142 runs, with one old disk. The checker had always begun after the first panel. A disk with no panel now needs a neighbour's report.
- **Ten minutes with no neighbour at all** closed every panel. That time no longer counts.
- **The stop of a pending start, with no panel to save it,** dropped the start, which began again, without end. The test with a lying neighbour found it.
- **A start that outlived its panel** was asked again under its old number, and so waited for the dead seats. It now gets its new number at once. A test of the documented 5 s found it.
- **A wrong guess:** needless refusals at a starved hub looked like the cost of the new handshake. Counting its datagrams by kind showed that they were inquiries of the link state.

## What a review of the changed tests found

Several tests that the old ledger passed had become expected failures. Each was compared with the costs that the design had accepted.

| test that had passed | what was done |
| --- | --- |
| A follower with a version and no receipt got 404 after two lost disks. | Mended. Its version has an epoch above every lineup that the home knows of, which proves that a run was missed. It waits, for ten minutes from the home's start, so that a false version is denied in the end. A second restart hides that evidence. Putting the unknown holder on the roster would keep it, but would let any false follower hold up every 404. |
| An empty home waited ten minutes for a renamed neighbour's old name. | Mended. The old name leaves the roster once it is down and its copy has come back under a new one. Doing that when the new name reports failed, since an idle neighbour's death is noticed later. |
| One of two neighbours was replaced by a new box, and the other died. | Mended. The dead one had kept its seat as the third of three. It no longer does if a new neighbour has come since it last saved anything. Before, an empty home disk in those ten minutes also needed `--trust-disk`. It now waits ten minutes, since the box that was replaced may only be away. |
| Three of five seats die at once, and a name is held by a stream with no quorum. | Left. The old ledger went on with two of five, and so needed four to restart. No design has both (limit 1). This one restarts with three, which matters more: a failed restart stalls streams, while too few seats only delay caps and stops. |

The checker had excused the end of any stream whose name had ever been stopped. It now does so only for a stream begun within ten minutes of a stop. With that, seeds 4,890 and 7,212 show the start that an expired stop had ended.

## The results

The checker plays every story of ten small cases (about 360,000 states) and 40,000 random ones, with no wrong answer within the bounds. It catches 28 of 28 planted mutants. It leaves out timers, pages and airtime, so `tests/protocol/ledger/stories.py` plays random stories on real relays.

Two aims were missed.

- **Size.** The ledger has about 2,150 lines, and the aim was 1,200. The rules that the checker runs are 1,130 of them, the exchange 270, and the migration 130. `sessions` went from 1,588 lines to 1,410, of which 710 drive paths.
- **Syncs.** On `evening` with 120 relays, the mean relay syncs 16.5 times a minute (15.9 before), and the aim was 6. The ledger has a part in 1.85 of them, against 1.2 before. It also saves that a stream has been told of, and the home's uptime. Saving those within 15 s and not 1 s gained only 0.15, and left forgotten streams on the disks, so it was undone. The rest are base loads (7.1), busy links (3.1), upstream neighbours (3.0) and prices (2.2).

## The 33 known issues

S1 to S23 were listed under "Saved changes", and R1 to R10 under "Requests and the library", in this order. The limits are those of docs/ledger.md.

| | issue | now |
| --- | --- | --- |
| S1 | Two old disks, with the right one off. | **Left** while that disk is off (limit 2), unless a store notices its restore or a receipt is shown. No start is lost any more. |
| S2 | A holder that no disk names. | **Left** until it is back (limit 2). |
| S3 | Merges lost starts, caps and stops. | **Gone.** Left: two caps or two uses of a name by boxes that never met (limit 3), and a void stream that returns until it is abandoned, since only a saved stop ends a stream. |
| S4 | Another program's stop ended a stream. | **Gone** for a stop with an `asker`. A stop by name that had no answer may still take effect, as the API says. |
| S5 | A hub's doubts could name only 12 neighbours. | **Gone.** |
| S6, S22, S23, R6 | Rollbacks, and homes of 1.0.0. | **Gone** with them. |
| S7 | A stale copy's stream held up its name and the listing. | **Late:** the listing for ten minutes at most, and the name until a quorum is back (limit 1). |
| S8 | A backup of 1.0.0 whose replicas were all replaced. | **Left** until one is back (limit 2). No start is lost. |
| S9 | A plain start after going on without neighbours. | **Late** by up to ten minutes, and not at all with `new_name`. |
| S10, S13 | Too few neighbours after a restart. | New streams: **gone.** Old ones are **late** until a quorum is back (limit 1). |
| S11, S21 | A full disk at one of two neighbours. | **Gone.** |
| S12 | The only neighbour is renamed or replaced. | A rename is **gone.** After a replacement under another name, new streams work, and old ones' caps and stops wait for `--trust-disk` (limit 1). |
| S14 | A second box's voters are out of reach. | New streams: **gone.** Old ones are **late** (limit 1). |
| S15 | Every disk is old. | **Gone:** a receipt repairs it. A follower with only a version is told `lost` once all have answered. |
| S16 | A false version held up a home. | **Gone.** |
| S17 | 503 in place of 404. | **Late** by up to ten minutes, now after every restart with a neighbour off. |
| S18 | 12 s after a power cut. | **Late** by 12 s for old streams, and only if the seats that answer have restarted too. |
| S19 | A listed version went back. | **Left** only beyond the bounds and with a wrong clock (limit 3). |
| S20 | Memory with 4,000 streams of 32 layers. | **Not measured again.** 10,000 streams of two layers fit in 200 MB. |
| R1, R2, R4 | The waits of `unanswered`. | **Gone** with it. |
| R3, R5 | Rank after a crash, and a lost `ok`. | R5, the eviction, is **gone.** In return R3 is **left** with no limit of 14 s (limit 6). |
| R7, R9, R10 | Late answers to starts. | **Late.** They are admission's. |
| R8 | A late request with no number. | Redirected behind a proxy that shows itself. Otherwise **left** (limit 5). |
