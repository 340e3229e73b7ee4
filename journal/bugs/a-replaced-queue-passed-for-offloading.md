# Replacing the operator's queue stalled every stream

**Found by** a tester of routed meshes, on real routers with babeld.

**How it showed.** The operator's TBF was deleted and added a second later, as SQM does. Within two such rounds a stream stalled as `unshaped`, and stayed so.

**The cause.** With no queue, both counters read 0. The step down to 0 and the step back up each looked like bytes that had passed no queue, and two readings in a row made a verdict.

**The fix.** A pair of readings is discarded if the queue was missing, or if its counter went back.

**The test.** `test_a_queue_that_is_deleted_and_added_again_is_not_taken_for_offloading`.
