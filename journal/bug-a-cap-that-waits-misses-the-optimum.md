# A cap that waits for a dead replica keeps a stream below the optimum

**This is not mended.** `test_utility_is_near_the_optimum_while_a_cap_waits_for_a_dead_replica` is an expected failure.

**How it shows.** In chaos seed 3220657, utility is 0% of the optimum in a steady state. The only running stream is at its base layer, on a link with room for all its layers.

**The cause.** Its sender asked for a cap of 94 kbps, which [waits 370 s for a dead replica](bug-going-on-without-the-replicas.md). While a cap is being saved, the home applies the lower of the old and the new one.
The sender would lift the cap 2 s later, but sends one request at a time. The audit counts only acknowledged caps, and so takes the stream for uncapped.

**Why it is left.** The stream has what its sender last asked for, so no answer is wrong. The fault is the wait. Letting the audit count a cap from when it is sent would pass the run, but would make the audit looser, and was not done.
