# A camera with a new address had a grant that its packets did not get

**Found by** a tester of the fixes for real rooftops.

**How it showed.** A camera came back with another DHCP lease and repeated its start. It was told `ok` and `active`, but its packets had no marks and no cap. A `source` that was written as `::ffff:10.64.1.2` matched no packet either.

**The cause.** The rules matched only the address of the first start, and took a mapped address for IPv6.

**The fix.** The home saves the latest two other addresses that have repeated the start, before it answers them. Packets from any of them share the stream's class. The API turns a mapped address into IPv4.
Moving the stream to the latest address was rejected, since a late attempt or a second program would silently take the grant from the camera. So was a conflict, since one machine may ask from several addresses.

**The cost.** One commit for such a repeat. Whoever gets the camera's old lease can use the grant, as anyone on that LAN already could by forging. A third other address displaces the oldest of the two.

**The tests.** `test_a_camera_that_repeats_its_start_from_a_new_address_has_its_grant_even_after_a_power_cut` and `test_a_source_that_is_written_as_ipv6_is_the_ipv4_address_of_its_packets`.
