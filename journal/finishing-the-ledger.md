# Finishing the ledger

[The ledger that only joins](a-ledger-that-only-joins.md) was left with one way to lose data, five wrong answers, and three waits that release 1.1.0 did not have. This entry has each of them, the ledger's cost, and why it did not shrink.
The limits are those of [docs/ledger.md](../docs/ledger.md#proved-limits).

## The upgrade lost what 1.1.0 had missed

The upgrade unpacked only the newest old copy. Release 1.1.0 wrote four sets of disks for `test_migration.py`, with [this script](experiments/ledger-faults/write_disks_of_1_1_0.py). They showed more than reading had: a missed cap and a missed start were lost too, and not only a stop. Nine of the first 14 cases failed.

| option | outcome |
| --- | --- |
| Also join the stopped rows of the other copies. | It misses caps, starts and forgotten stops. On paper only. |
| Turn 1.1.0's version vector into ranges of `gone`. | It needs no new fact. But 1.0.0 has no vector, and 1.1.0 drops all but 12 terms, so stale streams would return. On paper only. |
| **Import every copy as plain rows, with a census of what it had and had seen.** | Chosen. A row is gone if a copy has seen its start and lacks it. It removes packed streams and their unpacking, and adds about 170 lines in all. |

A doubt now belongs to its row, so it holds up no other stream. A first version let a missed start claim its name when its doubt ended, which would have ended a later stream of that name. Reading found that.
The backup of 1.0.0 whose replicas were all replaced has no fix, since no disk within reach names the new ones (limit 2).

## The wrong answers

| answer | what was done |
| --- | --- |
| After ten minutes, an empty home omitted and denied the streams of its absent replicas. | Closing a panel had meant two things: that starts may go on, and that the panel has no streams. The second is now `is_retired`, which only a run that has read the panel can set. If the replicas are gone for good, listings and unknown names get 503 until `--trust-disk`. |
| A stop was forgotten up to a minute early. | Dates within a minute had been believed, so that a plain crash would not renew all stops. The home now saves by how much dates may be off, and has no threshold. |
| An abandoned stream returned after an older backup and then a newer one. | The dispute now needs the time of day to agree, and a store that notices its restore disputes nothing. Two whole images on a box with no clock still look like a spare box (limit 4). Never disputing after a restart would end a stream whose sender kept asking. |
| A box that is cut off answered from memory. | With no live neighbour it now denies no name. It still lists its streams (limit 3). A round trip for each look-up would prevent that, but a home whose only link is down could then not say that its streams are stalled, as the API promises. |
| Chaos seed 301657 had no listing. | It was late by 0.5 s, and not wrong. At 30% loss the home's first message was lost four times. The transport had doubled its wait each time, because the neighbour was short of processor time, and then slept 4.8 s although that had passed. It now waits in steps. The first guess had been a lost wake-up in the ledger. |

## The waits

**A start whose replicas die in mid-save** waited 675 s.

| option | outcome |
| --- | --- |
| Save it again, as a new row of a new panel. | Unsafe. The dead may have the first row. After one old disk, a home that hears only them runs it, although the second was stopped. |
| The same, and hold every untold row until the whole roster is heard. | Safe, but after each power cut with a dead neighbour, the starts of the last second would wait ten minutes. |
| **Keep the row, and let the new panel commit only its start.** | Chosen. Its caps and its stop still need the first panel, so no copy can contradict an answer. The sender first repeats the start with the new panel's number. |

The checker's 40,000 stories did not notice when that new number was left out. Stories that aim at this fault, in `verify/ledger/strandings.py`, notice it in 24 of 100, and found nothing wrong in 4,000 with it.

**Three of five replicas died at once.** Limit 1 allows a change on two with a restart on four, or three for both. Release 1.1.0 had the first, and promised it, so it is back. The price is that a power cut which leaves two of five dead stalls old streams again.
That is probably the more frequent fault: if each neighbour stays dead one time in ten, two of five do so in 8% of power cuts, and three in 0.9%. `WRITE_QUORUM` is the one constant to change, and lineups of both kinds can be read.

**An empty disk waited for a replaced neighbour.** A replica that dies, and beside which a new neighbour has come, now leaves the roster at once. That covers a rename too. In a first version, a neighbour with a full disk left and rejoined without end, which the checker found in 4 of 2,400 stories.

**A name that is held by a stream in doubt** still waits (three cases of `test_stale_copies.py`). Release 1.1.0 gave the name away once nobody had followed that stream. That ends a confirmed stream with no quorum, and took `waited_s` as proof that a start was new. It was not brought back.

## The cost

[`cost.py`](experiments/ledger/cost.py) runs the ledger alone at a home and five replicas, with 3,000 streams, and 50 starts and 50 stops a second. It leaves out datagrams, SQLite and the sessions. These are three alternating runs on one core of a busy machine.

| | ms for a start or a stop, at the home | at a replica | syncs a second | mean wait | MB for all six |
| --- | --- | --- | --- | --- | --- |
| before | 1.17, 1.19, 1.42 | 0.09 to 0.12 | 90 | 26 ms | 99 |
| cached quorums, a cheaper join, shared ladders, and no second copy of rows | 0.79, 0.90, 0.71 | 0.08 to 0.10 | 90 | 26 ms | 66 |
| and group commits | 0.32, 0.30, 0.41 | 0.05 to 0.06 | 11 | 72 ms | 66 |

With 10,000 streams it took 0.33 to 0.45 ms. Commits are grouped only above 100 facts a second, so a quiet home waits no longer than before. A gap that grew with the number of streams was rejected on paper, since it would hold a lone client to ten requests a second.

Stops are remembered for ten minutes, so that load levels off at 40,249 rows. Memory then went from 375 to 382 and 386 MB in 800 s, probably because the ranges of `gone` were still splitting. They cannot outnumber the rows between them.
Sharing the other equal fields of rows brought 382 MB down to 304, which is 1.2 kB a row. A stopped row still keeps its whole stream, to recognise a late retry.

## What bounds the size

The aim was 1,200 lines. The ledger had 2,261, and now has about 2,600. This work removed two mechanisms, and added more than that.

| part | lines | what needs it |
| --- | --- | --- |
| `facts`, `quorums` | 630 | The join, and changing replicas safely. |
| `streams`, `book` | 660 | The rules of five requests. About 200 are for spare boxes, for retries after two old disks, and for uptime. |
| `ledger`, `absences`, `expiry`, `constants` | 590 | Timers, the status, and the interface for `sessions`. |
| `neighbours`, `pipe`, `keeper`, `storage`, `receipts` | 400 | Moving 10,000 rows in datagrams and onto disks. |
| `migration`, `census` | 310 | Stores of 1.x. |

The model from which the aim came had only the first two rows, and less of the second. Those alone are now over 1,200. Giving up the stores of 1.x, and every repair beyond the bounds, would leave about 2,000.
