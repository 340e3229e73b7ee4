# After a crash, one stream was shaped to another's grant

**Found by** the valley test, in 2 of 30 runs as six copies on four cores.

**How it showed.** While its home crashed and restarted, a greedy sender with a cap of 1,000 kbps got 1,206 and 1,249 on average.

**The cause.** A restarted relay keeps the old classes, but numbers its streams afresh, in another order. It changed the classes first, and the old rules went on sending packets to the old numbers until `nft` had run.
So one stream had another's rate for that long, which could also cost the faster one base packets. The failed runs were not traced, but a slow `nft` shows the same.

**The fix.** Before it changes any class, such a relay replaces the old rules with ones that name no stream's class. Its own streams are stalled at that moment, so the layered ones are dropped.

**The cost.** After a crash, streams resume later by one run of `nft`.

**The test.** `test_a_restarted_relay_never_shapes_one_stream_to_the_grant_of_another`.
