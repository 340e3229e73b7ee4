# A cap that waited for a dead replica kept a stream below the optimum

**Found by** chaos run 3220657.

**How it showed.** In chaos seed 3220657, utility was 0% of the optimum in a steady state. The only running stream was at its base layer, on a link with room for all its layers.

**The cause.** Its sender had asked for a cap of 94 kbps, which [waited 370 s for a dead replica](going-on-without-the-replicas.md). While a cap was being saved, the home applied the lower of the old and the new one.
The request that would have lifted the cap waited too.

**The fix.** A cap takes effect when it is saved, in the step that gives its `ok`. A cap that is found on a returning neighbour's disk had its `ok` long ago, and still applies at once.

**The test** is `test_utility_is_near_the_optimum_while_a_cap_waits_for_a_dead_replica`.

**What it cost.** A lower cap lowers the grant one round trip to the replicas later, or as much later as its answer comes. A sender is free to send less than its grant meanwhile.
