# A shortened roster hid an overload

**Found by** a tester of [rosters](bug-a-resumption-beside-a-silent-rival.md), on real relays.

**How it showed.** Two rivals lost each other's datagrams, and one had 17 streams, or 7 with names of 64 bytes. A fade left the channel at 113% to 147% for as long as the loss lasted.

**Cause.** A roster that was too long summed its best streams at the worst rank among them. The reader's stream then seemed to outrank them all, or the sum did not fit and so took no air. The author saw that the reader's stream had to go, and kept its own.

**Still open.** `test_a_stream_that_ranks_among_those_which_a_roster_sums_up_is_preempted` is an expected failure.
