# An active stream was treated as having no grant beyond a gap

**Found by** a tester of routed meshes, on real routers with babeld.

**How it showed.** Beside a download, a stream lost 12 to 22% of its base packets on a link with a relay at each end, against 8% with no airfare. Either the way back went the other way round a ring, or a router in the gap cleared DSCP.

**The cause.** The relay after a gap allowed marks only on the interface by which it reached the relay before. And it went by marks alone.

**The fix.** A stream from across a gap may come by any mesh interface. If a layered stream comes with no mark, it gets the base layer's, up to its reserved rate.

**Still open.** A stream with a `match` whose marks are cleared, and one whose sender reaches its home through a plain router, are not protected.

**The test.** `test_a_stream_keeps_the_base_layers_mark_beyond_a_gap_that`.
