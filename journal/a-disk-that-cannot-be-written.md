# A disk that cannot be written

**The problem.** A relay whose disk filled up went on carrying streams, until it restarted: then it exited, and took its links out of the mesh. A memory card that
is wearing out is remounted read-only, so this is how many rooftops will fail.

| option | why not |
| --- | --- |
| run as if the disk were empty | It would tell its neighbours that it keeps no copy of their streams. That spends the one lost disk that they can bear, for nothing. |
| read a copy, made elsewhere | There may be no room elsewhere either. |
| **read it in place, and try to open it for writing each second** | chosen |

SQLite wants a lock and a log even to read. A store that was left by a crash has its newest rows in the log, and is read with no locks. One with no log is read as immutable.
With no lock held, somebody may change it meanwhile, so it is compared with what was read before the first write. We tried a real file system, remounted read-only and
filled up, with a store left by a crash, by a stop, and none: all six read what was there, refused a write, and took the next once mended. The protocol needed no change.

Such a relay stays its neighbours' witness, though it counts toward no write. Dismissing it would give them back their slack. But it would be left, within reach and for
good, with an old copy that names the old witnesses, and a recall is safe only because such copies are kept up to date. We chose that on paper.

**The format's number.** A store of a later format could be set aside like a damaged one. But a bad release is rolled back on every relay at once, and all
copies would go together. So the relay exits and says why. One flipped bit in the number would then keep a relay down until someone climbed to it, so the number
is written twice, and two that differ are damage.

**Found by reading, and never seen.** A relay that is killed between a write and its sync reads that write back from the kernel's memory, and would vouch for it as a witness. The log is now synced
before it is read.
