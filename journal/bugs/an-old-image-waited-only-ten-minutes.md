# After a restore of a disk image, ten minutes still passed for evidence

**Found by** a review of the proved limits. It was [left open](ten-minutes-passed-for-evidence.md) once.

**How it showed.** A home whose replicas were off saved a stream with another neighbour. It came back with an older image while that neighbour was off. Ten minutes later it left the stream out of its listing, and gave its name away.

**The cause.** Only a home that knew of its lost disk waited without limit. An image is not noticed.

**The fix.** A neighbour that leaves the roster before this run has read it stays needed, whatever the disk. The earlier attempt waited for every former neighbour, so one that had ever moved away would have stopped the home at its next restart. Here a neighbour that leaves while the home runs costs nothing.
The same rule keeps a spare box from confirming a plain start while a neighbour of the first box is out of its reach. It also made the hiding of starts that are found late needless, since no listing goes without them.

`/healthz` now reports this wait, as `airfare doctor` did. Neither names a neighbour that `--trust-disk` has dismissed.

**The cost.** If a neighbour goes off for good within ten minutes before a restart, full listings, unknown names and starts without `new_name` wait for `--trust-disk`. They used to wait ten minutes.

**What is left.** The neighbour that saved the stream may be one that the image has as long gone. The restarted home then sees what any home sees whose neighbour has moved away. The other way out is to save nothing with a new or returning neighbour while the replicas are off. That was not built, because a home whose neighbours were all replaced would then serve nobody.

**The tests.** `tests/protocol/ledger/test_unheard_neighbours.py`, `tests/daemon/test_health.py`, and the model's `Outwaiting` stories. Those now also require that the wait ends when the neighbour is back, and planted bugs break each side of that.
