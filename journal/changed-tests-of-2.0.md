# The fault tests that changed on the way to 2.0

Replacing the ledger, the handling of silent neighbours, the gate's light rate and the origin's guesses changed several hundred tests. Each area's changes were read by a model that had written none of them,
against `938e6bbb`. This is what it found. Plain ports to the public interface, and deleted unit tests of deleted mechanisms, are left out.

## Passed at `938e6bbb`, and are now expected failures

All but the last are late, and not wrong.

| test | why | verdict |
| --- | --- | --- |
| `test_dead_replicas` and `test_waits`, with three of five replicas dead at once | The old ledger went on with two of five, and needed four to restart. The new one needs three for both. | It follows from the quorum rule, but was not foreseen. A passing test shows that streams run on, and that changes are saved once one is back. |
| `test_stale_copies`, three cases | A name is held by a stream that waits for its quorum. | An accepted cost. |
| `test_new_voters`, an empty disk just after a neighbour's replacement | It waits ten minutes, where it took 5 s. | One reader took it for an accepted cost, and the second for **a regression**. The port had hidden it by keeping the disk. |
| `test_any_policy[7-random]` | The only replica dies while a start is being saved. It waits 675 s, where the old ledger answered after 23 s. | The ledger's first limit explains it, but no accepted cost names it. **A regression.** Saving the start again on a new panel was not tried. |
| the scenario `start-behind-one-whose-home-crashes-before-the-ok-is-answered-in-time` | Late in 5 of 20 stretched runs, against 1 of 20. | A cost of giving `ok` to a repeated start. |
| the scenario `start-in-a-backlog-of-short-streams-on-a-ring-is-answered-in-time` | Starts wait 27 s. On other seeds it fails 3 of 7, against 0 of 12. | **A regression whose cause was not found.** It tipped at a change that only moves a home's first moments. A plain backlog is no slower: over 24 fresh seeds the longest wait averaged 10.5 s, against 11.3. |
| the scenario `utility-reaches-the-optimum-after-a-home-crashes-soon-after-an-ok` | Utility dips. | An old bug: `938e6bbb` dips 0.34 s after the scenario's end. |

Three more saved backlogs (606700168, 717400596 and 72102979) had become late by 21 to 27 s when they were last played whole, and have no test.

## Had been loosened, and were restored or mended

| test | what was done |
| --- | --- |
| A follower with a version got 404 after two lost disks; an empty disk waited for a renamed neighbour; a home waited after one of two neighbours was replaced | All three had been marked. The ledger was mended, and the marks came off. |
| Three scenarios of streams that stayed stalled, or were late, after a power cut | The same. |
| The far start in `test_pending_starts_in_a_fade`, `test_late_answers`, and seed 20 of the backlog | Their marks had come off because timing had moved. They are back. Seeds that flip with any timing now share one mark, which is weaker: it can hide that one of them has been mended. |
| The ledger's checker | It excused every later stream of a name that had ever been stopped, and so missed a lost start. It now excuses ten minutes, and finds that bug. |
| The fixed batch of 120 chaos runs | It allowed 1% overdue and 5% late. It again allows no breach, and one known wait of up to 30 s. |
| A refused start after a stale copy; a version's counter running out; a spare box with no quorum; a ledger of 32-layer streams; a deep queue in the gate's evening | They had been dropped, and were ported. All pass. |
| The public address that a gateway has never routed | Its expected failure had gone by configuring the gateway. It is back for the default. |

## Changed, and accepted

| test | change |
| --- | --- |
| Starts that are repeated after a crash | They expect `ok` with a stalled grant, where they expected 503 or a refusal. That nobody is evicted is still asserted. Six tests of "judged afresh" are deleted. |
| Homes with no quorum | They no longer go on after 300 s, so stories use `--trust-disk` or a partial listing, and waits of 315 s became 615 s. The audit allows that to new names too, which is wider than needed. |
| 21 expected failures that wanted a start admitted before 40 s beside a relay that cannot be reached at either end | Deleted, since the proof forbids it. Their twins at 40 s pass. |
| A start after `--trust-disk` | Its links moved to other channels than its dead replicas. **That hides a real wait of 41 s** on an emulated radio. |
| A trusted box beside a running home | The home is now paused, since a running home keeps its name. |
| A new outside run's limit for a refusal | Raised from 5 s to the promised 10 s, after it measured 5.06 s. |
| The memory of a full home | 10,000 streams take 210 MB, so the service's limit rose from 200 to 400 MB. |
| 102 saved chaos runs | 86 became [71 scenarios](faults-with-cues.md). The other 16 keep every promise. A sweep of 200 seeds became one scenario, and an open wait may last 45 s where most had 30 s. Both are weaker. |
| The chaos judge of waits | It no longer reads disks, and is a little more lenient: its first version allowed 10 of 339 waits that the old one ruled out. |
| The gate's outside runs | They expect full speed or a fair share in place of the light rate. A stream may take 6 s to start, where it had 3. |
| Joined or damaged recordings | The packager refuses them, and prints the command that mends them. They used to give a title. |
| DASH with several sets of pictures, or with open GOPs | It must be left to the player. |
| The recorded datagrams | They are skipped until `make golden` records 2.0, so the wire format has no guard until then. |

## The readers' own changes

A second reader went through the changes that the first ones had made, and found no checker that could hide lost data, a squeeze or an eviction.

| change | verdict |
| --- | --- |
| The audit excuses a stall in full air if a home crashed within 0.5 s of a stream's first airtime, or if a start met a crash. | Looser, as the new rule of rank requires. Five tests hold the edges. |
| The chaos judge lets a new neighbour take a dead third seat. | Looser, as the ledger now does that. It has no test of its own. |
| Three tests of other traffic's 5% expect a grant of 91%, and not 94%. | That follows the new ceiling, but hid that base layers still take the 5%. That case now has an expected failure. |
| A route by a firewall mark, or by a field that a stream leaves open, must be refused. | The old tests wanted the marked path, or accepted a guess. Marks are still not followed. |
| The precondition of the gate's deep fade is measured on the wire. | The limit is the same. It was changed after 3 failures in 36 under load, whose cause is not proved. |
| A sweep of fades had lost 12 cases, and two waits for a server had lost their limits. | Restored. The waits allow 600 s, where they had 60. |

Those last restorations, the mark on the ring's backlog, the spawning of chaos's workers and [one more command that a restarted enforcer may run](bugs/a-cap-leaked-at-a-slow-restart.md) came after the second reading.

The origin's deleted files and three of the gate's were compared mostly by their tests' names.

## With the stewards' core

[Another entry](tests-across-the-two-cores.md) reviews the tests that were ported, and [a third](breaking-the-stewards.md) those of pulses. These changed too.

| change | verdict |
| --- | --- |
| The ledger checker's power cut leaves one replica of five dead, where it left two. | Milder. It is the price of committing on two replicas again, as 1.1.0 did. A new check of sudden deaths holds the gain. |
| A starved home's steps went from 0.2 to 0.4 s, after it had failed. | **Not allowed,** and undone. Both now run and pass. Seven tests of pulses that had stopped checking the default core are back. |
| The gate's flood of forged sources comes in batches. | A new workload, since the gate no longer counted the old one. It still has to fill the table. |
| The test of a suspected path kills four relays in a row, where it killed one. | Stewards suspect a path only when its lease runs short. Not reviewed. |
| The test of a duplex cable waits for the download's own stream before it measures. | Its window spanned a dip at the change of stream, which is a known issue. Not reviewed. |
| **A start after an outage is an expected failure of the default core at seed 911305654,** where it passed. | One start is answered 23 s after it was first sent, and stewards pass that seed. Which seeds are late shifts with any timing. Not reviewed. |
| A chain of preempted streams, and a refused start whose guard fell silent, passed with stewards for a while. | They are expected failures on both cores again. |
| Five cases that the default core passes are expected failures with stewards. | They are [known issues](../docs/known-issues.md#the-stewards-core), to be mended before that core ships. |
| Three expected failures of late or refused starts, and two saved backlogs, now pass. | By a change of timing, and not by a mend. Not reviewed. |

### What the transport's economies did to the default core

Acknowledgements and lazy changes now ride on heartbeats, and a first meeting uses fewer copies. That was meant for stewards, but both cores share the transport. We tried taking each part back for the default core.

| taken back | the last start of four backlogs, s | overloads in 20 quick restarts | stalls in 24 runs of five starved relays |
| --- | --- | --- | --- |
| at `6bd3692e`, before all of them | 24, 7, 18, 12 | 1 (2 at `938e6bbb`) | none in 12, just before them |
| nothing | 24, 9, **29**, 12 | 9 | 9 |
| patient acknowledgements | 24, 7, 29, 10 | 6 | 8 |
| riding along | 24, 7, 18, 9 | 2 | 16 |
| both ([the patch](experiments/prompt-lanes-beside-an-advertisement.patch)) | 24, 7, 18, 12 | 8 | 11 |
| the thrifty first meeting | 24, 7, 18, 12 | 2 | 8 |
| all three | 24, 7, 19, **27** | 1 | 12 |

The patch mended the backlog, and broke three other fault tests. So these waits are a lottery of timing, and picking a winning row would mend nothing. We took nothing back.
The overloads had a cause of their own: a rival that heard only the receiver of the restarted relay's link had no reason to wait for the stall. It now raises no upper layer for 1.6 s after a link in use vanishes, and none of the 20 overloads.
At 50% loss, a stream stalled in 5 runs of 40 at `6bd3692e`, and later in 1, which was the test's seed. Probing such a link twice as often left none. That also happened to bring the backlog of 29 s under its limit, and made one start after an outage late.
The stalls of starved relays are a regression that none of these parts explains, and they are not mended.
