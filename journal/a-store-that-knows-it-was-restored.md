# A store that knows that it was restored

**The problem.** Two old disks can outvote the right one while that is off, and no rule can tell this from a plain power cut. But most old disks are backups that somebody has put back, and a file system often knows that.
A store that notices gets a new id, so its copies keep their facts and lose their votes. A false alarm costs waiting, and one at every reboot would take the votes of every relay after each power cut.

| what to compare | `cp` or `tar` to a new file | `cp` over the old file | false alarms |
| --- | --- | --- | --- |
| device and inode numbers | usually; ext4 reuses an inode at once | no | device numbers change over a reboot, on overlayfs, and when a card moves. FAT makes up its inodes |
| the machine's id | no | no | a card that moves; images that make one at each boot |
| the change time of a marker | yes | only with the whole folder | `chown -R`, a backup by hard links, a backup that restores access times |
| the database's birth time | yes | no | none known |
| **that, and a stamp file that is replaced at each start and stop** | yes | yes | none known |

The first three rows are from the manuals of `stat` and `statx`. The last is tested on ext4, with five ways to restore and five chores that must raise no alarm, and after a kill.
The new stamp is synced before the database names it, and the old one is removed afterwards, so a power cut leaves a pair that matches. That costs three syncs at a start.

**What it misses.** An image of the whole device has the same birth times. So has a backup from the same run that is copied over the files of a relay that crashed.
On a file system with no birth times, only the stamp's name counts. The ledger's bounds for old disks hold for all of those.

**Reading before writing.** SQLite's first write, and even its close, can checkpoint a log into a damaged database. So a start now reads the files without a lock or a write, and opens them only once the relay has decoded every row.
SQLite still deletes a log that has no valid frame. It also deletes the log beside an empty database, so the store checks for that case first.

**The migration** needs no protocol of its own. The store raises its format when it opens, and the ledger replaces the old rows in one transaction. A test cuts the write-ahead log at every 509 bytes, and finds only two states, both whole.
