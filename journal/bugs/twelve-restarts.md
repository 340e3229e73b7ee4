# After twelve restarts, two histories could not be compared

**Found by** the author of [an earlier fix](what-only-a-redirect-knows.md), and by testers of [the merge](two-histories.md).

**How it showed.** In four ways, each after a history had restarted about 12 times.

- A stream whose confirmed stop had been forgotten ran again for good, from a stale copy.
- A running stream went on, although the other history had stopped it and forgotten the stop.
- The other history's confirmed starts were not merged, and were overwritten.
- A merged start that was still in doubt was dropped by the copy of a third history, which had never known it.

**Cause.** A manifest lists 12 terms. Of all earlier ones it kept a single number, the highest incarnation that it had dropped. So any write below that might or might not be its own.
Nor could a stamp be dated once no manifest listed its term.

**Fix.** In `ledger/history.py`:

- A manifest sums up its dropped terms in up to four *spans* of incarnations. Ordinary restarts only lengthen a span. A recovery that may split the history skips incarnations, so the other side's terms lie outside the spans, and the ledger knows that it lacks them.
- The last four terms that a skip follows stay in the list, since the other side may have gone on writing in one of them. The last term of a merged copy is such a term.
- A start is dated by the version that its record already had (`begun`). One from release 1.0.0 is dated by the copy from which it was merged.
- A merged start in doubt is checked against every copy whose last term the ledger has dropped, although that copy is not merged. The ledger notes that copy's spans, so that it merges no earlier copy of that history.
- A forgotten stop holds if the other history's spans go right through the stream's start, and it has the same branches up to there.

**What was tried, and failed.** A longer list only moves the limit, and every write carries the manifest. With spans alone, a merged copy's low terms were dropped at once, and the next copy of that history was no longer merged.
Keeping a term below a `--trust-disk` brought back what the operator had given up, so those go when the trusted term does.
Trusting spans alone for a forgotten stop ended live streams, when joined spans covered incarnations that the history had never used. Dating a start in the spans of an unrelated ledger dropped it.

**Measured** on the pure functions, in 10,000 random stories of two or three histories with up to 20 restarts at a time. Before, 4,339 lost a start, 228 a stop and 135 a cap. Now 1,236, 60 and 36 do. That includes what the Bloom filter of forgotten stops costs.
In 13 the old rules were right and the new ones are not. All but three of those have three histories.

**Cost.** A manifest has up to 45 more bytes, and a session in doubt a few. Void streams can now return from a copy however long it has been away, as they did within 12 restarts.

**What is left.** The ledger still cannot tell if both histories have used the same incarnations, or if four or more restarts that skipped have come since they parted.
Then a start is not merged, and a cap or a forgotten stop can be missed too (`test_a_start_is_merged_although_the_home_has_since_skipped_at_every_restart`). A datagram cannot hold the whole past.
A tester then found [a false stop](a-start-of-1-0-0-has-no-date.md), [a lost stop](a-kept-end-hid-a-stop.md) and [a lost cap](a-cap-after-thirteen-restarts.md). The terms that are kept shorten the rest of the list, so the limits can begin at eight restarts.

**Tests.** `tests/protocol/ledger/test_long_histories.py`, and `test_a_forgotten_stop_holds_against_a_stale_copy_from_many_restarts_ago` in `test_stale_copies.py`.
