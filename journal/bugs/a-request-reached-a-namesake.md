# A request with no receipt reached another sender's stream

**Found by** the list of proved limits, which a review judged avoidable.

**How it showed.** After `--trust-disk`, two boxes each confirmed a stream of one name. When they met, the earlier was renamed, and a stop or a cap from its sender that showed no receipt took effect on the other stream.

**The cause.** A request with no receipt meant whichever stream had the name.

**The fix.** While the renamed stream is live, such a cap, revision or stop gets `conflict`. A stop that gives its asker still works, and so does any request with a receipt.

**The tests.** The last in `tests/protocol/ledger/test_reused_names.py`.
