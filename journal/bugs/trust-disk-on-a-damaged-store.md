# `--trust-disk` was ignored on a damaged store without a word

**Found by** a tester.

**How it showed.** A relay with a damaged store was started with `--trust-disk`, and waited for its neighbours all the same. A second such start worked. Nothing said so.

**The cause.** That is on purpose, but neither the log nor the documents told of it. The operator has vouched for the streams on the disk. To apply that to an empty store would give up every confirmed start that only an absent neighbour has.

**The fix.** The behaviour stays. The log says that the flag did not apply, and what to do. So do docs/configuration.md and docs/operating.md.

**The test.** `test_a_damaged_store_is_set_aside_and_recovered_from_replicas`, in `tests/daemon/test_main.py`, checks the log.
