# One asker's stop came back with a replica, and ended another asker's stream

**Found by** a tester of the core, on real processes, in 3 of 3 runs. No disk was lost.

**How it showed.** A program gave up its pending start with a stop that named its `asker`. The power went while only one replica had stored that stop. The home went on without that replica, and another program started a different stream under the name, and had its `ok`.
When the replica booted, that stream was stopped for good.

**Cause.** `gaps.is_a_retry` took any start for the one that a `cancelled` record had been meant for.

**Fix.** If that record has an asker, it is only for a start with the same asker or the same body.

**Test.** `test_the_stop_of_one_asker_that_a_replica_brings_back_leaves_the_stream_of_another`, in `tests/protocol/ledger/test_returning_stops_of_askers.py`.

**What that broke.** A tester of the fix showed that a plain stop, which had cancelled one asker's start, no longer ended another asker's retry that two old disks had let run. Such a stop now saves no asker (`test_a_stop_that_named_no_asker_ends_it`).
That costs the first asker's own later stop its `ok`: it gets `conflict`, as after any stop of an unknown name.

**What is left.** Another asker's stream with the same body is still stopped (`test_so_it_does_if_both_asked_for_the_same_stream`, an expected failure). A record of an admitted stream does not say whether its stop named an asker, and a restarted program's retry has the same body and another asker.
