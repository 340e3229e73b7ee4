# A household's pings came back as control traffic

**Found by** the survey of `60a44b9`.

**How it showed.** A household pinged its relay with the mark CS6 and a forged source. The replies entered the mesh ahead of everything, and a viewer lost 17% of its base packets.

**The cause.** Whatever the machine itself marked CS6 was trusted. Linux copies a request's mark into a reply, and marks its own ICMP errors CS6.

**The fix.** CS6 is cleared on packets that arrive for the machine, and ICMP never counts as control traffic. It costs one more chain for such packets.

A second reader made a test of the flood that first showed it, since the other checks only marks. No base packet is lost.

**The test.** `test_a_household_cannot_have_its_relay_send_packets_ahead_of_base_layers` in `tests/radio/linux/test_households.py`.
