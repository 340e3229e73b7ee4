# A cap from before `--trust-disk` was never answered

**Found by** a tester of the ledger, on real processes.

**How it showed.** A cap or a revision was numbered before a power cut, and repeated after the override. It got 503 even with every replica back.

**The cause.** An absent replica may have such a change, so it cannot be refused at once. Nothing ended that wait.

**The fix.** It is refused as `overridden` once the home has heard every neighbour, or has given the absent ones up after ten minutes.

**Other options, on paper.** A refusal at once would be wrong if the replica came back a minute later with the change. Saving the refusal would overrule confirmed changes that only that replica has.

**The tests.** The fourth in `tests/protocol/ledger/test_waits_that_end.py`.
