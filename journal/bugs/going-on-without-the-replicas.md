# After 300 s a home went on without its replicas, and overwrote them

**Found by** the survey of `60a44b9`, which listed it as already known. Who first saw it is not recorded.

**How it showed.** A home came back with an old or empty disk while its replicas were off for over five minutes. A stopped stream ran, a cap was lifted, or a confirmed start was `unknown`. The good copies were overwritten when they returned.

**The cause.** The proof by abandonment resumed every followed stream from the newest copy within reach, which nothing had shown to be the last.

**The fix.** Streams that nobody has followed for 300 s are void in any history. The followed ones are saved in doubt, even those that only a sender knows of, and neither run nor are denied until the copies that
have come back complete a quorum or a census. No copy is overwritten before it is read. The home goes on only if it has enough voters to commit, so its new streams are as safe as any.

**What was rejected.** Stopping every followed stream as `lost` ends confirmed starts after a plain power cut. Waiting for as long as any sender follows lets one sender keep a home from taking new streams.

**What it cost.** Such streams stay stalled until the neighbours are back, even if no disk was lost, because the home cannot know that. `test_late_rather_than_wrong.py` keeps the old tests as expected failures. Chaos reports
such waits apart. Four of 2,000 runs had one, and in each the request was for a stream that had been saved before the restart. No new start was held up.

A start that was first sent before the restart may have been saved and stopped on the absent disks alone. It waits in doubt too, but only for the ten minutes for which a stop is remembered.

**A second reader** found three more ways to undo a change with one bad disk, and mended them: [a retry after the home has gone on](a-retry-after-abandonment.md), [two abandonments](two-abandonments.md),
and [the same request made twice](an-old-stop-ends-a-later-stream.md).

**Tests.** `tests/protocol/ledger/test_one_bad_disk.py` and `test_dead_replicas.py`. `verify/ledger.py` follows a stream through its doubt, with a sender that shows no version.

**Chaos excused too many of these waits.** Any disk that had ever been lost nearby excused a wait for one dead neighbour, and any earlier restart a wait for two. It now reads the voters from the simulated disks, and works out whether the home
could have committed, or caught up since its restart (`tests/lab/chaos/test_dead.py`). A home counts as caught up once enough neighbours have worked together for 15 s, so a shorter chance that it missed is still excused.
