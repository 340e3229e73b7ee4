# A sender behind a router with a virtual MAC address lost its grant

**Found by** a tester of [the fix for IPv6 senders](an-ipv6-senders-grant-was-for-its-whole-lan.md).

**How it showed.** Behind a router set up as VRRP does, a stream was `active`, but all its packets passed as traffic with no grant.

**The cause.** The rule named the address to which the relay sends. Such a router sends from another.

**The fix.** No MAC address is used for a sender behind a router. On the LAN itself, the address that asked counts from any MAC address.

**The cost.** Behind a router, the grant is again open to whatever arrives by that interface, unless the start gives `?source=`.

**The test.** `test_an_ipv6_senders_own_address_has_its_grant_from_any_mac_address`.
