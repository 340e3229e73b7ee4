# Deals were wrong above 4.3 Gbps

**Found by** the survey of `60a44b9`.

**How it showed.** With streams of several Gbps, utility stayed at 90%. The same mesh at a tenth of the rates reached the optimum.

**The cause.** A stake gives the rate at which one stream would fill its group, in 32 bits of bps. A higher rate was clipped, so the deal left airtime unused.

**The fix.** A stake has a new field, the number of times to double that rate. A wider bound would have needed a new wire format, because 1.0.0 rejects it.

**The test** is `test_a_large_step_is_chosen_over_a_small_one_at_any_rate`.

**What it cost.** One byte for each stake over 4.3 Gbps, and nothing otherwise. A relay of 1.0.0 drops the field, so the deal then counts on 2.1 to 4.3 Gbps, and wastes the rest.
