# Two disks are never worse than one

**The problem.** A second disk added ways to fail. One flipped bit on either disk emptied both, and a disk with I/O errors, or one that was not mounted, kept the relay from starting. Each had a script that showed it on real file systems.

**The rule.** Each copy is judged by itself. The relay starts from the later of the readable copies, and repairs the other in the transaction that opens it. It fails to start only if neither copy has anything that can be read, or if they are different stores.

**A copy that cannot be read.**

| option | verdict |
| --- | --- |
| Go on with the good disk, and confirm changes on it alone. | Rejected. The operator has not agreed to one disk. |
| Write to the good disk, and confirm nothing. | Rejected. The readable disk may be an old backup. Each retry would raise its count, until it beat the copy that is away. |
| Write to neither, and restart when the disk is back. | Rejected. A loose plug would restart the relay again and again. |
| Write to neither, and repair the absent copy in place when it is back. | Chosen. The relay restarts only if that copy turns out to be the later one. |

A full or read-only disk can be read, so it is compared at the start, and the other is repaired and written as usual.

**Wrong guesses.** Counting only confirmed writes seemed to make the second option safe. But two different transactions would then share a count, and an unnoticed image of the earlier could win the tie.
The count alone seemed enough to say which copy is later. But failed writes raise it on one disk, and a backup of that disk then beat the good copy. Each write now also records the last count that was confirmed.
Refusing every tmpfs was the first plan for a folder in memory. Only a folder that lies inside one is an accident, as when `/media` is a tmpfs and the stick is missing.

**The costs.** A start syncs up to three more files. A gateway whose two folders are on partitions of one disk takes no change after this upgrade, until it gets another disk or `one_disk`. A disk that hangs without an error still blocks a start.

**The tests.** `tests/daemon/test_disk_pairs.py` has all 81 pairings of nine states. Full, read-only and failing disks are faked under the store there. The testers' scripts used ext4.
