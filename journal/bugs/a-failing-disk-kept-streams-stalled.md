# A home that restarted on a failing disk left its streams stalled

**Found by** a tester of the ledger, on real processes. The case of one replica was a known issue.

**How it showed.** In three ways. A stream stayed in doubt on a full disk while another stream's stop was being retried. A home with one replica resumed nothing. Nor did a lone gateway whose second disk was read-only.

**The cause.** Commits were taken in order, so a stop that the disk could not save held up every row that was learned after it. And a new epoch needed the home's own disk, unless a spare replica could stand in.

**The fix.** The rows of earlier runs have a queue of their own, which waits for no change of this run. A takeover that keeps the replicas does not wait for a failing disk. Such a run numbers no cap or revision until the disk has its epoch.

**What it costs.** The new epoch may be on no disk, or only on a replica whose disk is then lost. Only the clock then puts the next run above it. At first a home with no clock went on too, and repeated its versions after the next restart. Now a home goes on only if its clock is past the last epoch that it knows of, and otherwise waits for its disk as it used to.

**What is left.** A clock that is past that epoch, and is set back before the next run, as one that is set from a file at each boot can be. A follower that shows no version may then see one twice. The second run has the same disks and the same time as the first had, so no rule can let the first resume and hold the second back. Asking the kernel whether the clock is synchronised would narrow this, and was not tried. A follower that shows its version moves the home above it, and the other case has an expected failure.

**The tests.** Those of full and failing disks in `tests/protocol/ledger/test_waits_that_end.py`, and the case of one replica in `test_waits.py`, which was an expected failure. The model's homes now know when their disks fail.
