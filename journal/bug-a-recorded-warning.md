# A recorded warning of a clash is believed

**This is not mended.** One case of `test_recorded_warnings_of_a_clash_that_has_ended_cost_no_layer` is an expected failure.

**How it shows.** A relay hears [two names with one hash](bug-two-names-with-one-hash.md), and warns both. Someone records that. Long after the clash has ended, the relay is down, and the recording is played to one of the two.
That one keeps its links to their base layers until 5 s after the last playback. No stream stops, and no air is overloaded.

**The cause.** The warning is for a relay that cannot verify its sender, so it is believed unverified whenever the sender is not reachable. It came with that fix. The overload that the fix ended was worse, so the fix stays.

**What might mend it.** Believing each warning only once would not survive a restart of the receiver. The warning should echo a recent poll of its receiver, which the sender now drops unread. That was not built.
