# An old stop ended a later stream with the very same request

**Found by** a second reader of the fixes for [two old disks](two-old-disks.md) and [going on without the replicas](going-on-without-the-replicas.md).

**How it showed.** A stream was stopped, and over ten minutes later started again with the same name and `asked_at`. The second stream ended when the home was restored from a backup that had the first one's stop.
It also ended when a stale replica came back, if release 1.0.0 had dropped the stream's notes.

**The cause.** Three places took two records with equal requests for one run of a stream, each with a test of its own.

**The fix.** `lineage.is_the_same_run` compares the versions at which the two began. If that is not known, an old record stops nothing.

**The cost.** After two old disks, no stop or cap is salvaged for a stream that began under release 1.0.0.

**Tests.** The first three in `tests/protocol/ledger/test_diverged_histories.py`. The first passed before too.
