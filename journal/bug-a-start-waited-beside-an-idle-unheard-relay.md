# A start waited without end beside an idle relay that only others heard

**Found by** a tester of the fix for [a dead relay that held up every start](bug-a-dead-relay-held-up-every-start.md).

**How it showed.** Two relays lost each other's datagrams, with a way round. One stopped its stream of 80%. At the other, a start of 20% had no answer for as long as the loss lasted, and a running stream stayed at its base layer.
Any start that needed more than its share waited likewise.

**Cause.** A relay's own testimony could raise the base load that it had last told, but never lower it. And each answer restarted its silence, so it was never given up.

**Fix.** Its own word replaces the old figure, and a word of 0 ends the freeze. After 40 s of silence, a start leaves it only what it says that it takes, [and no share](../docs/budgets.md#asking-the-others).

**What failed.** Without shares, two starts that came together asked for the same air and gave it up for each other, in step, until the loss ended. Each now backs off for a random time.

**Tests.** In `tests/protocol/test_unheard_neighbours.py`: `test_the_air_of_a_stream_that_stops_in_the_silence_goes_to_starts_and_upper_layers`, `test_a_start_that_needs_more_than_its_share_is_admitted_within_55_s_if_it_fits` and `test_only_one_of_two_starts_that_do_not_fit_together_is_then_admitted`.

**Still open.** A start that does not fit is not refused until the loss ends.
