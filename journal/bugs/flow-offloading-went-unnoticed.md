# A relay said that it shaped while a flowtable bypassed its rules

**Found by** a reader of the documents' caveats.

**How it showed.** By reading: an offloaded connection skips the `forward` and `postrouting` chains, so no grant, cap or ceiling holds for it. `shapes` stayed true, and neighbours trusted that relay's marks.

**The fix.** With each check of its tables, the relay asks the kernel for its flowtables. While one has a mesh interface, it logs an error, `shapes` is false, `airfare_enforcing` is 0, and its neighbours check its marks.
It does not remove the flowtable, which is the operator's.

**The cost.** A flowtable that no rule uses counts too. One that names only the device under a mesh bridge or VLAN is missed, and so is offloading outside nftables.

**The test.** `tests/radio/linux/test_flow_offloading.py`. The kernel at hand has no flowtables, so it shows only that the request is accepted. The answer with a flowtable is built from the kernel's header, and this has not run against a real one.
