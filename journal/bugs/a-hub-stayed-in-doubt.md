# A hub's streams stayed in doubt for good, although every neighbour was back

**Found by** a tester of the core, on real processes, in 3 of 3 runs.

**How it showed.** A home with 13 neighbours lost its disk while one of them was off for longer than `abandon_after_s`. When that one was back, the streams stayed stalled and the listing gave 503. With 12 neighbours, they resumed.

**Cause.** A doubt has room for 12 neighbours, and with more it waits for nobody, and so for ever. It named all that the census needed, even those that had reported.

**Fix.** If they are too many, it leaves out those that have reported a redirect no later than the recovered copy. Reading such a redirect changes nothing in a doubt.
A first try left out the neighbours with no copy at all, and changed nothing, since every neighbour that is no replica holds a redirect.

**Test.** `test_a_hub_that_lost_its_disk_resumes_its_streams_when_its_last_neighbour_is_back`, in `tests/protocol/ledger/test_doubts_of_a_hub.py`.

**What is left.** If over 12 are absent or hold anything else, the doubt still ends only with a stop or `--trust-disk` (`test_so_it_does_if_more_were_absent_than_a_doubt_can_name`, an expected failure). More names would not fit in a datagram.
Two testers showed the same if the three replicas are the absent ones, since every redirect is then later than the recovered copy (`test_so_it_does_if_its_three_replicas_were_absent`, an expected failure). Leaving those out too has not been tried.
