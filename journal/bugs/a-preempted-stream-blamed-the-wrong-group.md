# A preempted stream went on blaming a group that had room

**Found by** a tester of the core.

**How it showed.** One group preempted a stream, a second filled up too, and the first recovered. The grant, the listing and `why` named the first for good.

**Cause.** A guard described a cause only when the kind of obstacle changed.

**Fix.** It describes it again when the group that it named no longer shuts the stream out.

**Test.** `test_a_preempted_stream_names_the_group_that_keeps_it_out_now` in `tests/protocol/test_bystanders.py`.
