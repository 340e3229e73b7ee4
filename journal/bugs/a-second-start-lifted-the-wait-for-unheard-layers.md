# A second start let the first into an unheard relay's upper layers

**Found by** a tester of the fix for [unheard layers beside a third link](a-start-beside-unheard-layers-and-a-third-link.md).

**How it showed.** An unheard relay carried 68%, mostly upper layers, and a third link 20%. A start of 25% rightly waited. When a second start of 5% came, the first was admitted, and the channel stayed at 105% until the loss ended.

**Cause.** The guard took a usage that did not fit beside its own for one with no upper layers, since those would have made way. But the neighbour had not heard of the second start yet. It then cut only enough to fit beside the two starts.

**Fix.** The guard no longer infers that. The neighbour must have shown it, by a testimony that does not fit beside the inquiry's usage and yet makes no way. An echo passes that on in a new field, `usage_is_bare`.

**Not enough.** Letting the neighbour make way for third links too mended the tester's case, but not those in which a different end of the start's link heard the third.

**Cost.** One byte in each echo. If starts wait on both sides and do not fit together, the one that may proceed can need one more testimony.

**Test.** `test_a_second_start_does_not_let_the_first_into_those_layers`, in `tests/protocol/test_unheard_neighbours.py`.
