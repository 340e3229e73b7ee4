# Utility stayed low on slow relays

**Found by** the outside check, on real processes that shared busy cores (`bad-air` and `crashes-in-a-row`, seed 232027).

**How it showed.** Utility in still air fell to 72% and 89% of the optimum. Those runs came before pools, and their records are gone, so we played them again on three busy cores.
`crashes-in-a-row` now reached 100%. `bad-air` stayed at 94% for 34 s, although the simulator solves the same streams in 9 s. A second run stayed at 94% for good, which had [another cause](utility-stayed-low-on-wobbling-links.md).

**Cause.** A trace of the second run showed 11 of its 15 stewards becoming overworked within 6 s, just as their air became still and they began to bargain. An overworked steward, or its neighbour, plans thriftily and left the pool, which ended the agreement everywhere.
Once it had recovered, the bargains began again. Simulated stewards on a thirtieth of a core show the same, and one mesh stayed at 69%.

A bargain or search that ran out of its 0.5 s was also noted as done, and never tried again. We found that by reading.

**Fix.** A steward of up to 100 streams stays in its pool however busy it is, and is not thrifty while an agreement stands, since no layer changes then.
Bargains and searches rest in proportion to the time that they took, so that each uses at most 8% of a processor. One that is cut short is tried again.

Nine meshes on a thirtieth of a core then reached 99.7% or more, within 11.2 s. Before, one never reached 95%, and two took over 22 s.

Both outside runs, played once more on the same three cores, were at 99.6% or more in all six steady states. They still broke other promises: an overload lasted 2.6 s, and stalls were reported up to 0.22 s late.

**Cost.** An overworked steward's groups are full while an agreement stands, so the first fade or start after a calm costs it a cut.

**Tests.** `test_stewards_on_a_thirtieth_of_a_core_reach_the_optimum` and `test_stewards_whose_neighbours_stay_overworked_reach_the_optimum`, in `tests/protocol/test_optimum_across_zones.py`.
