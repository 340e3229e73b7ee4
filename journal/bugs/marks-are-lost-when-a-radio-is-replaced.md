# Marks are lost for some seconds when a bridged radio's address changes

**Found by** a tester of the fix for radios that rewrite MAC addresses.

**How it showed.** The address that a radio put in a neighbour's place changed. An active stream's base packets then arrived with no mark for 6 s, where the documents said about 2 s.

**The cause.** The relay kept an address until it had not been seen for 5 s, and then looked only at its next check, up to 5 s later.

**The fix.** While any neighbour's address is rewritten, the relay looks twice a second, and accepts one new address beside the old. Putting it in the old one's place would let a forged datagram displace the neighbour.

**The cost.** Two runs of `nft` a second behind such a radio. There, a stranger on the mesh link who forges a neighbour's datagram has its own address trusted at once. Before, it had to be the first to be seen after the table was written.

**The tests.** `test_a_stream_has_its_marks_back_within_3_s_when_a_radio_that_rewrites_mac_addresses_is_replaced` and `test_a_forged_datagram_neither_displaces_a_neighbour_nor_joins_one_whose_address_is_its_own`.

**Since then,** an address must bring a verified beacon before it is trusted, which [ends that cost](../following-the-packets.md#which-mac-address-is-a-neighbours).
