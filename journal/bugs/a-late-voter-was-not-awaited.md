# A voter that booted a few seconds late was outvoted

**Found by** a tester of the ledger's fixes, with [an outvoted voter](an-outvoted-voter-won-later.md).

**How it showed.** After a power cut, a home's disk and a neighbour's came back old. The right disk was at a voter that those did not list as a replica, and booted 7 s later. Meanwhile the home answered from the old disks.

**The cause.** Only a missing replica was given 12 s to boot. But a spare voter may have become a replica in the writes that the old disks lack.

**The fix.** Every missing voter gets those 12 s, if another has restarted too.

**What it cost.** After a power cut that leaves a spare voter dead, the home answers 12 s later, as it already did with a dead replica.

**Test.** `test_a_neighbour_is_not_outvoted_if_it_boots_a_few_seconds_late`.
