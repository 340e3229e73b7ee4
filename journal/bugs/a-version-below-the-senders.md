# A home issued a version below one that its sender had seen

**Found by** the survey of `60a44b9`.

**How it showed.** After a second abandonment, a sender dropped its final grant as out of date, and stayed stalled for ever.

**The cause.** A recovery without a quorum skipped 1,000 incarnations from the disks that it had seen, and an overlooked run had skipped as many.

**The fix.** The new incarnation also passes every one that a sender has shown. A home goes on only with two voters, so that a later recovery is likelier to hear of it.

**Tests.** `test_a_home_never_issues_a_version_below_one_that_a_sender_has_shown_it` in `tests/protocol/ledger/test_one_bad_disk.py`.
