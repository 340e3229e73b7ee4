# A stale copy ran a start that had been refused

**Found by** a tester of the fix for [two histories](two-histories.md). The case with a redirect was found by its author, reading that report.

**How it showed.** A start was saved, and then refused and deleted while one replica was off. The home lost its disk and went on without its voters. The stale replica came back first. Once all were back, the stream ran.
So did a stream that had been abandoned and forgotten, and a stopped one whose old voters had only redirects left.

**The cause.** A merged start waits for its voters. But a later copy that lacked it ended it only if the Bloom filter had its name, and only requested stops enter that. A redirect counted as a vote for it, although it named newer voters.

**The fix.** The order in which copies return no longer matters to a start that is in doubt. A copy that has the write which began it, and not the stream, makes it unknown. A later stream of that name can take its place.
A redirect with writes that the ledger lacks adds its voters to those that are awaited.

**What it cost.** The stream stays in doubt until those voters are back, or nobody has followed it for `abandon_after_s`.

**Tests.** `tests/protocol/ledger/test_stale_copies.py`.
