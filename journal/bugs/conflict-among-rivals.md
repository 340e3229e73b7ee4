# A guard took one group for two when a conflict changed hands

**Found by** the authors, as a suspicion, which the survey of `60a44b9` listed.

**How it showed.** It was only suspected. A test now shows it: two of a guard's rivals conflict through one pair of relays and then through another, and the news of the new pair is lost for over 2 s.
The guard then sees two groups of two where there is one of three, and could fill both.

**Cause.** The news that the old pair had parted could overtake the news of the new pair, on the way from a receiver to its guard, or from there to us.

**Fix.** A relay goes on listing a lost neighbour while its mirror of the other end of one of its links has a gap. A reader ends no conflict on news that comes beyond a gap.

**Test.** `tests/protocol/old_core/linkstate/test_conflicts_among_rivals.py`.

**Cost.** A conflict that has ended counts until the gap is repaired.
