# A waiting stop kept a home on a full disk from resuming its streams

**Found by** a tester of the ledger.

**How it showed.** A home restarted on a full disk, and a stop arrived before its neighbours had answered. No stream resumed.

**The cause.** One more replica could stand in for the home's disk only up to the first unsaved change of a stream, and the takeover came after that stop.

**The fix.** That limit now applies only to what the home calls committed. The takeover needs just enough disks.

**What is left.** With one replica, the new epoch would be on a single disk, whose loss would let versions repeat. Such a home still waits.

**The test.** `test_a_home_that_restarts_on_a_full_disk_resumes_its_streams_although_a_stop_waits`, which was an expected failure.
