# Utility stayed low on links that wobble

**Found by** an earlier survey, as a layer that was never granted, and again by the outside check's `bad-air`.

**How it showed.** A stream kept 500 kbps although 4,000 fitted at every reading. On real processes, utility stayed at 94.0% of the optimum for the links' lowest capacities.

**Cause.** In still air, plans counted on a wobbling link's highest reading less 2%. Where base layers take most of a group, that margin is a large share of what is left.

**Fix.** After 14.5 s of readings, a steward estimates the floor: the lowest reading, less 40 times its gap to the second lowest. For evenly spread noise that is too high once in 41 times. For a wobble that returns to its lowest value it is that value.
The estimate is made once, and only in the first 19 s of still air, so that the change of layers ends before the optimum is due. A reading under it brings the margin back for good.

Each row has 40 simulated links near the size of one large layer. No run broke a promise, before or after.

| wobble | the layer fitted at every reading | granted before | after |
| --- | --- | --- | --- |
| seven values in turn | 23 | 6 | 14 |
| nine values at random | 21 | 7 | 12 |
| even noise | 23 | 4 | 4 |
| normal noise | 18 | 5 | 5 |

**What is left.** Random noise has no floor that 15 readings can show, so it keeps the margin. [Planning at the lowest reading](../mends-of-the-deals.md#a-layer-that-fits-at-the-bottom-of-a-wobble) was tried, and 4 of 40 runs then dipped at a new low.
Where the layer displaces another, no design avoids both: the readings so far are the same whether or not a new low will come. Where it displaces nothing, it could be granted safely, and that is not built.

**Cost.** One more solution of a pool on wobbling links, and a dip if the floor proves too high.

A tester showed that dip on real processes. A link read 10.0 and 10.05 Mbps in turn, and 9.9 once at 45 s, and both its streams were then at their base layers for 0.46 s. Rounded readings often repeat their lowest value, so there the floor is too high far more often than once in 41 times.
We kept the fix, since the old bug was worse. Without the one low reading, the old margin held that mesh at 91.5% of the optimum for good. The two histories are the same until 45 s, so no design passes both.
Using the two lowest different values would bring that loss back.

**Tests.** `tests/protocol/test_optimum_on_a_wobble.py`, in which the random wobble and that dip are expected failures.
