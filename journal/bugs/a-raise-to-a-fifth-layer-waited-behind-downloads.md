# A raise to a fifth layer waited behind downloads

**Found by** a tester of the fix for [films in the queue of upper layers](films-in-the-queue-of-upper-layers.md), which caused it.

**How it showed.** On a second hop of 6 Mbps with five downloads, 15 of 18 raises from four layers to five had packets that were over 150 ms late, and up to 0.5 s.

**Cause.** A later relay picked out a stream only once it had a fifth layer reserved, and looked every 0.25 s. The sender heard of the raise first, so that layer's first packets passed for a borrower's.

**Fix.** It picks out every stream whose ladder has a fifth layer. In the same case none of 10 raises had a late packet, and the worst took 42 ms.

**Cost.** A later relay changes its rules when such a stream begins or ends to pass through it, even if it never gets that layer. It no longer does so at a raise or a cut.

**Test.** `test_a_later_relay_is_ready_for_a_fifth_layer_before_the_stream_is_raised_to_it` in `tests/radio/linux/test_classes.py`.
