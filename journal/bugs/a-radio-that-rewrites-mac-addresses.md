# Streams lost their marks behind a radio that rewrites MAC addresses

**Found by** a tester of the fixes for real rooftops.

**How it showed.** Behind a bridged radio in station mode without WDS, the next relay cleared the marks of an active stream.

**The cause.** The border knew a neighbour only by the MAC address that its beacons gave.

**The fix.** nftables notes the address with which each neighbour's datagrams arrive, and the border accepts that too. An address that several neighbours share is trusted only if they all shape.
A packet socket would need another privilege, and the kernel's neighbour table holds what the neighbour says, which not every radio rewrites.

**The cost.** One more run of `nft` every 5 s. Behind such a radio, marks are cleared for up to about 2 s after a neighbour is found. A stranger on the mesh link can have its own address noted by forging a neighbour's datagram, but could already forge that neighbour's MAC address.

**The tests.** `test_a_stream_keeps_its_marks_behind_a_radio_that_rewrites_mac_addresses` and `test_an_address_that_neighbours_share_is_trusted_only_if_they_all_shape`.
