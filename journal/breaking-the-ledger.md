# Breaking the ledger that only joins

The checker in `verify/ledger` has no timers, no listings and no real stores, and the first random stories on real relays never reused a name. So the ledger was read line by line, and each suspicion was played in the simulator.
The join itself lost nothing. Every fault was in what surrounds it: the clock that dates stops, the identity of a disk, and what the home says once it stops waiting.

## What was wrong

Each row has a test in `tests/protocol/ledger/` or `test_same_name.py`.

| what happened | the cause | the mend |
| --- | --- | --- |
| After one old or empty disk, a restart ended a confirmed stream. | The uptime fell back to the time of the name's last stop, so the new stream passed for a retry of the stopped one. | A stop that has expired proves ten more minutes of uptime. |
| The same, when seats came back that an empty home had given up on. | Their stop was dated in the lost disk's much higher uptime. | A start that has outwaited those seats is no retry. |
| A stop was forgotten at once, and its retry ran. | It was dated on a young disk, and read on one that had run for longer. | An end that is learned with a date over a minute off begins the ten minutes again. One number on the home's disk records that. |
| Ten minutes after its upgrade, a home denied its saved streams, listed none, and gave their names away. | Too few replicas had been upgraded. The panel closed, and the streams were still packed in the old copy, where no rule looked. | They are in doubt like any others. |
| After ten minutes, an empty home denied a follower whose seats a neighbour had named. | A neighbour with no seat has no roster, so the home did not record whom it gave up on. | A panel's seats are on the roster. |
| With two neighbours made from one disk image, every stream waited for ever after a restart. | They had one copy id, and each was taken to fill the other's seat. | Reports are kept by name and copy together. |
| A box that stood by denied the other's streams, listed stopped ones, and could abandon them all. | It answered from memory. | It answers 503 until it has read its neighbours again. |
| With `--trust-disk` on an empty disk, a home denied its streams at first. | It did not wait for any report. | It waits for a neighbour, or for 2 s. |
| A stream was listed without a lost cap that its follower had shown. | Its end was still being committed. | It is withheld meanwhile. |
| A former seat got every range of forgotten streams after each sweep. | They share one bucket. | It gets those that have changed. With 100 ranges, a sweep's datagram had 419 bytes, and now has under 150. |

## What was not done, and why

- **A new copy id at each rename** would tell clones apart too. But a home that was off during the rename of its only neighbour would then wait ten minutes.
- **Dating every learned stop anew** would rewrite thousands of rows after an empty disk, and again each time that the uptime advanced.
- **Never closing the imported panel** is one line. It would hold up every start without `new_name` for as long as one neighbour is not upgraded.
- **A failed first try:** with reports by name and copy, a renamed neighbour was seated twice, since its old name had not yet been declared down. The old name then stayed as the third of three. A dead seat with a live one's copy is now dropped.

## What held

- `tests/protocol/ledger/sagas.py` plays hours of reused names, wrong clocks, full disks, renames, clones and deaths. On the ledger as it was, 19 of its first 90 stories failed, or more, since that run was cut short. What fails since is in the known limits: an abandoned stream after two restores, which the stories now avoid, and a seat that needs the operator.
- [`experiments/ledger-faults`](experiments/ledger-faults) has the releases 1.0.0 and 1.1.0 write 150 sets of stores each, under crashes and one bad disk, and switched off in random order. It upgrades them in random order with power cuts. Two sets showed the fourth row above.
- 16,000 starts and stops in 53 minutes, with 3% loss and a neighbour that was never read, left every table of the ledger within its bound. The home then recovered some 7,000 rows from an empty disk, although it and a seat crashed in mid-transfer.
