# Marks are lost for some seconds when a bridged radio's address changes

**Found by** a tester of the fix for radios that rewrite MAC addresses.

**How it showed.** The address that a radio put in a neighbour's place changed. An active stream's base packets then arrived with no mark for 6 s, where the documents said about 2 s.

**The cause.** The relay keeps an address until it has not been seen for 5 s, and then looks only at its next check, up to 5 s later.

**It is open.** No fix was tried. Believing a new address at once would make it easier for another machine to take a neighbour's place.

**The test.** `test_a_stream_has_its_marks_back_within_3_s_when_a_radio_that_rewrites_mac_addresses_is_replaced` is an expected failure.
