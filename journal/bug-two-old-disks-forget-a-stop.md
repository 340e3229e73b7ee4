# After two old disks, a retried start undoes its stop

**How it shows.** A stop is confirmed for a start that the home has not seen yet. The home's disk and one replica's then come back from before that stop, while the other replica is off.
That one returns with the stop. A retry of the start is admitted all the same, and the stream runs.

**The cause.** A home takes the stops of streams that it does not know only from copies on its list of the unread. A recovery by quorum makes no such list, although that quorum may be of two old disks.
After an abandonment there is a list, but [a returning copy that completed a quorum](bug-a-retry-after-abandonment.md) once emptied it, and that copy may be old too.
That shortcut is undone, so the retry in this second case waits while the right replica is off, and is refused once it is back.

**Still open.** No fix was tried for the first case. Taking the stops from every copy that `salvage` reads may mend it, once the right replica is back.

**Test.** `test_it_is_not_run_once_the_replica_with_its_stop_is_back_although_another_came_back_old`, in `tests/protocol/ledger/test_unread_copies.py`. Its first case is expected to fail.
