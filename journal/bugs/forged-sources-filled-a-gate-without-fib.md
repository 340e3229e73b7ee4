# Forged sources filled the gate on a kernel without `nft_fib_inet`

**Found by** a reading of [the first fix](forged-sources-filled-the-gate.md).

**How it showed.** One household that sent from many sources filled the gate's sets, and no newcomer got a stream.

**The cause.** Without that module, every source counted as genuine.

**The fix.** There, an upload's source must be in a prefix that is routed to one of the router's LANs, which the gate reads every 30 s. A download's requests count only from a household that is being sent something.

**The cost.** On such a kernel, a new LAN's uploads share one lane for up to 30 s.

**What is left.** A household to which a whole pool is routed is, by the configuration, that many households. It looks like a village behind one router.

**The test.** `test_forged_sources_fill_no_table_on_a_kernel_that_lacks_nft_fib`.
