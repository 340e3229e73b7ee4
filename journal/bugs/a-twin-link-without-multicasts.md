# A link that carried only unicasts was given up after 40 s

**Found by** a tester of the fixes for real rooftops.

**How it showed.** One of two links to a neighbour lost every multicast. Its stream stalled after 40 s for good, although packets still crossed it.

**The cause.** Only a beacon proves to discovery that a link works, and beacons were all multicasts.

**The fix.** A neighbour that is also heard on another link gets a unicast copy of each beacon, once its proof is 4 s old. Counting a probe's receipt as proof was rejected, since a receipt can be replayed, and does not carry the neighbour's addresses.

**The tests.** `test_a_link_that_loses_every_multicast_is_kept_for_good_beside_a_clean_twin`.
