# A start waited without end beside an idle relay that only others heard

**Found by** a tester of the fix for [a dead relay that held up every start](a-dead-relay-held-up-every-start.md).

**How it showed.** Two relays lost each other's datagrams, with a way round. One stopped its stream of 80%. At the other, a start of 20% had no answer for as long as the loss lasted, and a running stream stayed at its base layer.
Any start that needed more than its share waited likewise.

**Cause.** A relay's own testimony could raise the base load that it had last told, but never lower it. And each answer restarted its silence, so it was never given up.

**Fix.** Its own word replaces the old figure, and a word of 0 ends the freeze.

**What failed.** After 40 s of silence, a start left a live neighbour only what it said that it took, and no share. That [caused an eviction](a-stream-beyond-its-share-was-evicted.md), and was undone.

**Test.** `test_the_air_of_a_stream_that_stops_in_the_silence_goes_to_starts_and_upper_layers` in `tests/protocol/test_unheard_neighbours.py`.

**Still open.** A start that does not fit is not refused until the loss ends, and one that needs more than its share waits as long.
`test_a_start_that_needs_more_than_its_share_is_admitted_within_55_s_if_it_fits` is an expected failure.
