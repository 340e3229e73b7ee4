# Two old disks outvoted the right one

**How it showed.** After a power cut, a home's disk and one replica's had lost their last writes. The replica that had them booted 6 to 10 s later. A stopped stream ran again, for good, since its copy was overwritten.

**The cause.** A quorum is proof against one old disk. The home waited only for replicas that were already up, and took a returning copy with a lower version for stale.

**The fix.** A replica's report says whether its copy was written since it started. If one was not, and another replica is missing, the home waits 12 s more. A home with two neighbours hears both.
When an overlooked copy returns, its stops and later caps are saved again before it is overwritten, and the status lists the streams as `salvaged`.

**What it cost.** After a power cut that leaves one replica dead, the home answers after 15 s, and not 3 s.

**What is left.** If the right disk stays away for longer, the stream runs wrongly meanwhile. That cannot be mended while a home resumes after a power cut with one dead rooftop: the disks that answer are the same in both.
A sender that follows a lost start in time keeps it in doubt, and one that comes later is told `unknown` until the right disk is back. The start then returns, on free air, for a follower that shows its version.
That ends ten minutes after the restart, or at the next one: the home could no longer tell whether the stream had been stopped since.

**A second reader** found that the salvage could [end a later stream](bug-an-old-stop-ends-a-later-stream.md) or [undo a later cap](bug-an-incarnation-used-twice.md). Both are mended.

**Tests.** `tests/protocol/ledger/test_two_old_disks.py`.
