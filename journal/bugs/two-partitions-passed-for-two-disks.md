# Two partitions, or a folder in memory, passed for two disks

**Found by** the developer who added the second disk.

**How it showed.** One failure could lose confirmed changes, although the operator had not agreed to `one_disk`.

**The cause.** Only the numbers of the two file systems were compared.

**The fix.** The whole disks under each folder are found in sysfs, through partitions, LVM, RAID and encryption. A folder that lies inside a tmpfs counts as a disk that is not mounted. A tmpfs that the operator mounts on the very folder still passes, and `airfare doctor` fails it.

**The test.** `tests/daemon/test_devices.py`.
