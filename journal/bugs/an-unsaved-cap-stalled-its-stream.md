# A cap that a full disk could not save kept its stream stalled

**Found by** a tester who recorded clients' requests.

**How it showed.** A cap got 503 because the home's disk was full. The home restarted, and that stream stayed stalled until the disk was freed.

**The cause.** The replicas had the cap. The home learned it from them, and would say nothing of the stream until its own disk had it too.

**The fix.** For a change that was learned, one more replica stands in for the home's disk, as it does for a change of replicas. The change is then on as many disks as any other.

**The cost.** None that is known.

**The test.** The one on such a cap in `tests/protocol/ledger/test_waits.py`.
