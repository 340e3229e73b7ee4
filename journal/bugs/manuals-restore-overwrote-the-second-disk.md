# The manual's restore overwrote the second disk

**Found by** a tester of the store.

**How it showed.** The second disk is mounted inside `/var/lib/airfare`. The new commands archived, emptied and restored it with the first.

**The cause.** They were written for one disk.

**The fix.** They keep to one file system.

**The test.** None, since only the manual changed. The tester's script was run with the new commands.
