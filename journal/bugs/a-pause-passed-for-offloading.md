# A paused relay took its neighbour's waiting reports for offloading

**Found by** a tester of routed meshes, on real routers with babeld.

**How it showed.** A relay was paused for 3 s and later for 8 s, while a TCP stream went on sending. All streams on that interface then stalled as `unshaped` for ten minutes.

**The cause.** The credit for packets that had left was capped at 2,000, but all the reports that had piled up during the pause were subtracted from it.

**The fix.** One reading counts at most two reports.

**The test.** `test_reports_that_piled_up_during_a_pause_show_none`, over rates, lengths of pause and orders of reading.
