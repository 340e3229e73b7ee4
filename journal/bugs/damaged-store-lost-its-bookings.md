# A damaged store lost its bookings in silence

**Found by** a tester of the store.

**How it showed.** Once bookings were in the store, one flipped bit in its header lost them all, and the listing said that there were none. Those that were salvaged were lost if that start ended within 3 s.

**The cause.** The salvage needed SQLite to open the file, did not know whether it was complete, and was saved only once the relay ran.

**The fix.** A copy with a new first page is tried too. The rows are saved in the transaction that opens the new store. If any may be missing, the listing says so until the operator removes the damaged file.

**The test.** `test_a_salvage_after_a_flipped_bit_is_whole_or_says_that_it_may_not_be` in `tests/daemon/test_store.py`, and the two tests of a gateway's only store in `tests/daemon/test_saved_bookings.py`.
