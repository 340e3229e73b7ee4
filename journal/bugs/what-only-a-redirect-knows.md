# What only a redirect knows of

**Found by** a tester of the fixes to [the merge](two-histories.md), on real processes. Each case needs one empty disk, and a home that goes on without its replicas after `abandon_after_s`.

## A start was lost

**How it showed.** A spare box went on with two neighbours that held only redirects, while the home's own box served a stream. The spare then took the home's place. The stream was gone for good, although all three replicas had it.

**Cause.** An earlier fix had the spare count all that a redirect knows of as merged, so that a stale copy could not bring back a stopped stream.

**Fix.** That line is undone. A stale copy's stream now comes back in doubt, and waits for the voters that the redirects name.

**Test.** `test_a_start_returns_with_its_replicas_although_a_spare_box_has_gone_on_with_other_neighbours`, in `tests/protocol/ledger/test_merges.py`.

**Cost.** Such a stream holds up the listing and its name for up to `abandon_after_s`. `test_a_stale_copy_brings_back_no_stream_that_only_redirects_know_of` is an expected failure, beside `test_it_only_waits_in_doubt_and_never_runs`.

## A refused or stopped stream ran again after 13 restarts

**How it showed.** The home restarted 13 times while a replica was off, and then lost its disk. That replica's copy brought back a start that had been refused, or whose confirmed stop had been forgotten. It ran for good, with every disk back.

**Cause.** A later copy that lacks a merged start ends it only if it has known that start. But it no longer listed the term of the birth, so it counted as confirming it. A first try changed `Comparison.has`, and the refused start still ran.

**Fix.** A copy that has dropped all terms up to that of the birth counts as having known it (`Comparison.is_far_past`), as it does if it is read first.

**Tests.** `test_a_refused_start_does_not_run_however_often_the_home_had_restarted` and `test_nor_does_a_stream_whose_stop_has_been_forgotten`, in `tests/protocol/ledger/test_stale_copies.py`.

**Cost.** A start in doubt is also dropped by the copy of a third history that has restarted 12 times. That start was lost already if the copies came back in the other order. A third history that has passed through release 1.0.0, at a higher incarnation, drops it too.
[Spans](twelve-restarts.md) have since narrowed that to a third history that has used the same incarnation.

## A stopped stream ran again if the home had restarted since it read the redirects

**How it showed.** The home read two redirects, overwrote them, and restarted. A stale copy then returned. Its stream ran until the last replicas, which had the stop, were back.

**Cause.** The voters that the redirects named were kept only in memory.

**Fix.** The manifest keeps a *referral* to each of them (`ledger/referrals.py`), until that neighbour has been read or the redirect's writes have been merged. The write that erases a redirect carries its referrals, so they outlast the loss of the home's disk too.
`Manifest.unread` would not do: it is emptied after ten minutes, and holds up new starts.

**Cost.** A new field, of about 22 bytes for each such neighbour. One that never returns stays in it. With over 12, or too many for a datagram, a merged start from before the redirects waits until it is stopped or abandoned, or for `--trust-disk`.

**Tests.** `test_a_stopped_stream_on_a_stale_copy_does_not_run_although_the_home_has_restarted` and the four after it, in `tests/protocol/ledger/test_stale_copies.py`.
A tester found the same loss after a pause of the home, and when the redirects no longer listed the term of the start. `test_redirects.py` has those.

The forgotten stop of a stream whose term no copy lists is in [an entry of its own](twelve-restarts.md), and so is [a new start with the same body as a void stream](a-void-stream-held-its-name.md).
