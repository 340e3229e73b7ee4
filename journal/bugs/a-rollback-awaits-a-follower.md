# After a rollback to an unreleased build, a revived stream stays in doubt

**Found by** a tester of [the revival](a-spare-abandoned-a-live-stream.md).

**How it showed.** A home had put in doubt a stream that only a spare box had abandoned. It was rolled back to `640f750` before the follower returned. The stream and the listing gave 503 until it was upgraded again. A rollback to 1.0.0 is not affected.

**Cause.** The wait for the follower is saved as a hash in `Doubt.awaited`. That build keeps it, and takes it for a neighbour that never answers.

**Open.** The wait could move to a field which that build drops. It would then run the stream as soon as the voters were read, even for a follower that had been told of its end. That trades a wait for a wrong answer, so it was not done.

**Test.** `test_a_revived_stream_awaits_only_neighbours_so_that_an_earlier_build_can_end_its_doubt`, which is expected to fail.
