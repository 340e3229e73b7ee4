# What only a redirect knows of

**Found by** a tester of the fixes to [the merge](bug-two-histories.md), on real processes. Each case needs one empty disk, and a home that goes on without its replicas after `abandon_after_s`.

## A start was lost

**How it showed.** A spare box went on with two neighbours that held only redirects, while the home's own box served a stream. The spare then took the home's place. The stream was gone for good, although all three replicas had it.

**Cause.** An earlier fix had the spare count all that a redirect knows of as merged, so that a stale copy could not bring back a stopped stream.

**Fix.** That line is undone. A stale copy's stream now comes back in doubt, and waits for the voters that the redirects name.

**Test.** `test_a_start_returns_with_its_replicas_although_a_spare_box_has_gone_on_with_its_redirects`, in `tests/protocol/ledger/test_merges.py`.

**Cost.** Such a stream holds up the listing and its name for up to `abandon_after_s`. `test_a_stale_copy_brings_back_no_stream_that_only_redirects_know_of` is an expected failure, beside `test_it_only_waits_in_doubt_and_never_runs`.

## A refused or stopped stream ran again after 13 restarts

**How it showed.** The home restarted 13 times while a replica was off, and then lost its disk. That replica's copy brought back a start that had been refused, or whose confirmed stop had been forgotten. It ran for good, with every disk back.

**Cause.** A later copy that lacks a merged start ends it only if it has known that start. But it no longer listed the term of the birth, so it counted as confirming it. A first try changed `Comparison.has`, and the refused start still ran.

**Fix.** A copy that has dropped all terms up to that of the birth counts as having known it (`Comparison.is_far_past`), as it does if it is read first.

**Tests.** `test_a_refused_start_does_not_run_however_often_the_home_had_restarted` and `test_nor_does_a_stream_whose_stop_has_been_forgotten`, in `tests/protocol/ledger/test_stale_copies.py`.

**Cost.** A start in doubt is also dropped by the copy of a third history that has restarted 12 times. That start was lost already if the copies came back in the other order. A third history that has passed through release 1.0.0, at a higher incarnation, drops it too.

## Still open

Each has an expected failure in `tests/protocol/ledger/test_stale_copies.py`.

- **A stopped stream runs again** if the home is restarted after it has read the redirects, and before the stale copy returns. It runs until the last replicas are back (`test_a_stopped_stream_waits_although_the_home_has_restarted_since_it_read_the_redirects`).
  `with_later_voters` looks only at what was read in this run, and the redirects are overwritten meanwhile. The voters that they name should be saved, which needs a new field: `Manifest.unread` is emptied after ten minutes, and holds up new starts.
- **A forgotten stop is still undone** if the stream had also outlived about 12 restarts before the replica went off (`test_a_forgotten_stop_holds_although_no_copy_lists_the_term_of_the_start`). The author of the fix above found this by trying it.
  No manifest then lists the term of the birth, and a stamp does not hold its incarnation. Without that, a later copy cannot be told from one of before the birth, and a wrong guess would lose a confirmed start.
- **A new start with the same body as a void stream gets 503,** and so does the listing, for as long as it is asked while a voter is dead (`test_a_new_start_waits_only_until_the_void_stream_of_its_name_is_abandoned`).
  `doubt.is_followed_by` takes it for a repeat, although its `waited_s` shows that it is new. No fix has been tried. A merged stream is not always void, so giving its name to such a start could lose a confirmed cap.
