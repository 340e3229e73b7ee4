# What only a redirect knows of

**Found by** a tester of the fixes to [the merge](bug-two-histories.md), on real processes. Each case needs one empty disk, and a home that goes on without its replicas after `abandon_after_s`.

## A start was lost

**How it showed.** A spare box went on with two neighbours that held only redirects, while the home's own box served a stream. The spare then took the home's place. The stream was gone for good, although all three replicas had it.

**Cause.** An earlier fix had the spare count all that a redirect knows of as merged, so that a stale copy could not bring back a stopped stream.

**Fix.** That line is undone. A stale copy's stream now comes back in doubt, and waits for the voters that the redirects name.

**Test.** `test_a_start_returns_with_its_replicas_although_a_spare_box_has_gone_on_with_its_redirects`, in `tests/protocol/ledger/test_merges.py`.

**Cost.** Such a stream holds up the listing and its name for up to `abandon_after_s`. `test_a_stale_copy_brings_back_no_stream_that_only_redirects_know_of` is an expected failure, beside `test_it_only_waits_in_doubt_and_never_runs`.

## Still open

A fix has been tried only for the second of these three, and they have no tests yet.

- **A stopped stream runs again** if the home is restarted after it has read the redirects, and before the stale copy returns. It runs until the last replicas are back. `with_later_voters` looks only at what was read in this run, and the redirects are overwritten meanwhile. The voters that they name should be saved.
- **A refused start runs** if the home has restarted 13 times while the stale replica was off. `Comparison.has` denies a term that the later copy no longer lists but that the ledger does, so that copy's lack of the stream counts for nothing.
  Having it accept such a term passed the ledger's tests, but the refused start still ran on real processes, so that is not the whole cause, and the change was not kept.
- **A new start with the same body as a void stream gets 503,** and so does the listing, for as long as it is asked while a voter is dead. `doubt.is_followed_by` takes it for a repeat, although its `waited_s` shows that it is new.
