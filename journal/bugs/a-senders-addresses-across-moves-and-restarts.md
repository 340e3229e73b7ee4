# A sender's grant went to the wrong address after a move back, or a restart

**Found by** a tester of [the fix for a sender's old address](a-senders-old-address-kept-its-grant.md), and by its author.

**How it showed.** A camera started from .2, repeated the start from .3, and then from .2 again. With a new MAC address it was `active`, and none of its packets had the grant.
And after a restart of the home, whoever had got a camera's old address could use its grant again.

**The cause.** The shaper spares the latest address to have sent the start, but the ledger never listed the first one as the latest. Which machine had held an address was only in memory.

**The fix.** The ledger lists the first address last while it is the latest, and it displaces neither of the other two. The relay saves its senders' MAC addresses in its data directory, within 5 s.
Counting only the latest address was rejected: a controller that repeats a camera's start would take the camera's grant away.

**The cost.** A sender's first repeat after it has moved back waits for a commit, as any other move does. The MAC addresses are lost with the disk.

**The tests.** `tests/protocol/test_senders_addresses.py`, and in `tests/radio/linux/test_classes.py` `test_whoever_gets_a_senders_old_address_does_not_get_its_grant` and the one after it.

**A fault in that fix.** A tester ended a stream after a restart, and gave its address to a camera with a new stream. The saved MAC address made the camera look like a stranger. Each is now saved for one stream (`test_a_mac_address_that_was_saved_for_one_stream_says_nothing_of_a_later_one`).
