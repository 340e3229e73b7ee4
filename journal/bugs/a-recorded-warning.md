# A recorded warning of a clash was believed

**Found by** a third reader of the fix for [two names with one hash](two-names-with-one-hash.md).

**How it showed.** A relay heard [two names with one hash](two-names-with-one-hash.md), and warned both. Someone recorded that. Long after the clash had ended, the relay was down, and the recording was played to one of the two.
That one kept its links to their base layers until 5 s after the last playback.

**The cause.** The warning is for a relay that cannot verify its sender, so it was believed unverified.

**The fix.** A warning names the epoch of the relay that it is for, and each counts once. A relay that heeds one takes a new epoch.

**The test** is `test_recorded_warnings_of_a_clash_that_has_ended_cost_no_layer`.

**What it cost.** The warning waits one round trip, to learn that epoch.
