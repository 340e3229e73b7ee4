# A preempted stream was told `busy`, with no group

**Found by** the check from outside, once, in a deep fade.

**How it showed.** A stream was rightly preempted, but its cause was `busy` for 3.4 s.

**Cause.** While its stamps change, a path is in the books in two parts, which are judged together. If the full group had only links of the part that takes no rulings, the steward found no link to name. We found this by reading, and did not replay the run that was seen.

**Fix.** The cause names a link of any part of the stream.

**Test.** `test_a_stream_that_is_in_the_books_in_two_parts_is_told_the_group_that_has_no_room_for_either` in `tests/protocol/allocation/test_allocator.py`.
