# Forged sources took the gate past its memory limit

**Found by** the survey of `60a44b9`.

**How it showed.** A household that sent from 65,536 sources took the gate and its `nft` to 293 MB. The service may have 200.

**The cause.** The gate counted any source in a pool, up to 65,535 in each, and reads all the counters at once.

**The fix.** It counts a source only if the route back to it leads where it came from. That is not enough where a whole pool is routed to one place, so it also counts at most 16,384 households in all, which takes 110 MB.
A household that finds the table full passes as traffic with no grant, since otherwise filling the table would hold every newcomer to the light rate.

A second reader found that the gate no longer started on a kernel without `nft_fib_inet`. There it now does without the check of sources, and says so. The bound on its memory still holds, but a forger can fill the table
(`test_households_are_counted_on_a_kernel_that_lacks_nft_fib`, with an `nft` that refuses the rule).

**The test.** `test_forged_sources_are_not_counted_as_households` and `test_a_household_that_may_use_the_whole_pool_cannot_take_the_gate_past_its_memory_limit` in `tests/gate/test_gateway.py`.
