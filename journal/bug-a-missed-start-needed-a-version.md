# A missed start did not return for a follower that shows no version

**Found by** the author of the gaps, who listed it as a known issue.

**How it showed.** Two old disks made a home miss a confirmed start. Even after the right disk was back, `curl` following that stream was told `unknown`, and so was a cap.

**The cause.** The returning copy may have a start that was never committed, and that was refused on its retry. Only a follower's version counted as proof that it had had its `ok`.

**The fix.** The copy's own note that the stream was in use is proof too, since it is written only after the start is committed. The home now keeps that note with the missed start, and takes the rank away only when the stream returns.

**The cost.** None. Before the right disk is back, such a follower is still told `unknown`: nothing tells its stream from a mistyped name after an ordinary power cut.

**Test.** `test_a_start_that_was_in_use_returns_for_a_cap_or_a_follower_that_shows_no_version`, in `tests/protocol/ledger/test_gaps.py`.
