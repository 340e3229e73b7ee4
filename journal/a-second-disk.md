# A lone gateway needs a second disk, or the operator's consent

**The problem.** A gateway with no other relay in reach said `ok` to changes that were on its one disk. Losing that disk lost confirmed starts, caps and stops (W5 in the list of wrong answers). A strict expected failure showed it.

**The rule.** A home takes no start, cap or stop while a panel that it serves has no replica, unless `relay.toml` has `second_data_dir` or `one_disk = true`. The answer is an immediate 503 with the cause `one_disk`, and `/healthz` and `airfare doctor` name both settings. Streams from before an upgrade run on.

| option | verdict |
| --- | --- |
| Each request says `copies=1`. | Not built. The gate and the origin would always say it, so the operator, whose caps and stops are the ones lost, would never be asked. |
| The second disk is a replica in the ledger, kept by a keeper in the same process. | Not built. It would need a neighbour with no link, and would add cases to the quorum rules. |
| The store writes each transaction to two databases. | Chosen. The ledger does not change, and the relay's prices and seats are copied too. |

**How a start chooses.** Each write saves a count. Both copies have every confirmed write, so the higher count is enough. It also catches an old image of one whole disk, which a single store cannot notice.
A start without the second copy raises the count by a huge step, so a disk that was left out never wins. Counts of two different stores do not compare, so the relay then refuses to start.

**The costs.** A write waits for the slower disk. A second disk that cannot be written stops all changes, as a dead only neighbour does. A relay refuses to start if both folders are on one file system, because an unmounted stick looks like that. Two partitions of one disk, or a folder in memory, pass that check.
The tests use `/dev/shm` as the other file system, and have not run on two real disks.

**Wrong guesses.** At first a relay that ran without its second disk left the count alone, and won ties. A model-run test lost confirmed changes that way: the stick had been one write ahead, or the first store had been copied since.
The first version let two writes overlap. The second could then send a lagging copy the old values of keys that the first had changed. Writes now take turns.

**The lab.** The simulator's relays and the namespaces' rooftops all have the consent, so that their lone gateways serve as before.
