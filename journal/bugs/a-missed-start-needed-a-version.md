# A missed start did not return for a follower that shows no version

**Found by** the author of the gaps, who listed it as a known issue.

**How it showed.** Two old disks made a home miss a confirmed start. Even after the right disk was back, `curl` following that stream was told `unknown`, and so was a cap.

**The cause.** The returning copy may have a start that was never committed, and that was refused on its retry. Only a follower's version counted as proof that it had had its `ok`.

**The fix.** The copy's own note that the stream was in use is proof too, since it is written only after the start is committed. The home now keeps that note with the missed start, and takes the rank away only when the stream returns.

In the check from outside, such a follower had already been told `unknown` before the right disk was back, and had given up. So one that asks while the home is still catching up now waits for the missing voter, for as long as the gap is open.

**The cost.** After a power cut that leaves a voter dead, a follower of a name that does not exist gets 503 for up to ten minutes, if it first asked during the recovery.
One that first asks later is still told `unknown` before the right disk is back. Holding those too would hold every mistyped name.

**Tests.** `test_a_start_that_was_in_use_returns_for_a_cap_or_a_follower_that_shows_no_version` and the two after it, in `tests/protocol/ledger/test_gaps.py`.
