# A successor's old cap replaced a newer one

**Found by** a tester of the clients, on real processes.

**How it showed.** After the origin's crash, a household that was capped at 1,000 kbps came back under an earlier cap of 3,800.

**Cause.** A successor had its stream's serial, and an ended stream outranked a live one.

**Fix.** Successors are [removed](../no-successors.md). Each of the origin's streams has a serial of its own, so the newest cap has the highest rank.

**Test.** `test_a_viewer_whose_stream_is_in_doubt_plays_on_a_new_one_that_is_held_to_its_base_layer`.
