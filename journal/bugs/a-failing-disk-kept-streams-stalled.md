# A home that restarted on a failing disk left its streams stalled

**Found by** a tester of the ledger, on real processes. The case of one replica was a known issue.

**How it showed.** In three ways. A stream stayed in doubt on a full disk while another stream's stop was being retried. A home with one replica resumed nothing. Nor did a lone gateway whose second disk was read-only.

**The cause.** Commits were taken in order, so a stop that the disk could not save held up every row that was learned after it. And a new epoch needed the home's own disk, unless a spare replica could stand in.

**The fix.** The rows of earlier runs have a queue of their own, which waits for no change of this run. A takeover that keeps the replicas does not wait for a failing disk. Such a run numbers no cap or revision until the disk has its epoch.

**What it costs.** The new epoch may be on no disk. If the home then restarts with no clock, it can use that epoch again, and a follower that shows no version may see one twice. The same can happen if it was only on one replica, whose disk is then lost. A follower that shows its version moves the home above it, and the other case has an expected failure. We judged that far better than stalling every stream until somebody mends the disk.

**The tests.** The last two in `tests/protocol/ledger/test_waits_that_end.py`, and the case of one replica in `test_waits.py`, which was an expected failure. The model's homes now know when their disks fail.
