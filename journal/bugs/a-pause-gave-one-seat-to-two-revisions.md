# A pause gave one seat to two revisions

**Found by** a tester of the ledger, on real processes.

**How it showed.** A home paused for 3 s while it saved a higher base layer, and another stream asked for the same room. Both got `ok`, and a third stream stayed preempted in still air.

**The cause.** Only the trial held the seat until the commit, and a home drops its trials when it starts afresh after a pause.

**The fix.** The trial now follows from the ledger. For as long as a higher base layer is written, committed or not, the stream has a path with a seat for it.

**A lead that came to nothing.** By reading, a change of route could make a steward take the trial for superseded, and so for needing no room. In 132 simulated runs with a link that fails, a link that returns and a crash, the trial was superseded only on its broken route, and every revision was refused as it should be. So the steward is unchanged.

**The tests.** The test of a home that is away in `tests/protocol/test_caps_and_revisions.py`, and its storms.
