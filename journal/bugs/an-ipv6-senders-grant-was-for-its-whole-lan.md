# An IPv6 sender's grant was open to its whole LAN

**Found by** a reading of the earlier fix against passing for a sender.

**How it showed.** Any machine on the LAN got the stream's class and base mark by sending to the same address and port, with no forgery.

**The cause.** A machine sends from many IPv6 addresses, so the rule named only the interface.

**The fix.** Where the rule cannot name a source address, it names the MAC address that the kernel has for the machine that asked. The relay reads that again every 5 s.

**The cost.** A machine with two interfaces on one LAN must send from the interface or the address that it asked by, or give `?source=`.

**What is left.** A tunnel has no MAC address, and none is used for a sender behind a router. After a reboot the rule names only the interface until the sender has called again.

**The test.** `test_another_machine_on_an_ipv6_senders_lan_cannot_use_its_grant`.
