# Whoever got a sender's old address had its grant

**Found by** a reading of [the fix for a camera with a new address](a-camera-with-a-new-address.md).

**The cause.** Each address that had sent the start stayed a sender.

**The fix.** An address no longer counts once it has another MAC address, while its former one is at another of the stream's addresses.
Tying each address to its first MAC address was rejected, since a camera that is replaced would silently lose the grant.

**What is left.** The relay reads MAC addresses every 5 s.

**The test.** `test_whoever_gets_a_senders_old_address_does_not_get_its_grant`.

**A fault in that fix.** A tester gave a camera a new MAC address at its second address, which then passed for the one that it had left. The latest address now always counts (`test_a_senders_latest_address_keeps_its_grant_under_a_new_mac_address`).
[Two more cases](a-senders-addresses-across-moves-and-restarts.md) were fixed later.
