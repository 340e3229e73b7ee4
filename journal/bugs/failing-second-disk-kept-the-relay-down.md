# A failing or unmounted second disk kept the relay down

**Found by** a tester of the stated limits.

**How it showed.** While one of two disks gave I/O errors, every start failed, and no plan held. A stick that had died, and so was not mounted, did the same.

**The cause.** A copy that could not be read raised `StoreError` for the whole mirror, as did two folders on one file system.

**The fix.** Such a copy is *absent*. The relay runs from the other, takes no change, and repairs the absent one when it is back. See [the design](../two-disks-are-never-worse-than-one.md).

**The test.** `tests/daemon/test_disk_pairs.py`, the pairings with `failing` and `unmounted`.
