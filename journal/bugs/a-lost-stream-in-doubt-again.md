# A stream that was stopped as lost went back into doubt

**Found by** a reviewer of the gaps.

**How it showed.** Every disk came back from before a cap. The stream waited, and was stopped as `lost`. Its follower was never told: each of its requests put the stream in doubt for another five minutes.

**The cause.** A stopped record gives way to a missed start of the same name, unless its stop was noted while the gap was open. Only the stops that a client had asked for were noted.

**The fix.** The stop that ends a doubt is noted too. It costs nothing.

**Test.** `test_a_stream_that_is_stopped_as_lost_is_not_put_in_doubt_again_by_its_follower`, in `tests/protocol/ledger/test_gaps.py`.
