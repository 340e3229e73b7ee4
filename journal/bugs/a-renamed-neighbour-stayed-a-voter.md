# A renamed neighbour's old name stayed a voter

**Found by** a tester who followed the steps in docs/troubleshooting.md, with real relays.

**How it showed.** One of a home's two neighbours was renamed. A minute later the other died, and the home saved nothing until it was back. Or the home's disk was replaced, and it waited for the old name.

**The cause.** An idle neighbour sends no heartbeats, so the old name still counted as alive when the new one appeared. The voters grew to three. One of three is kept for 300 s when it is lost, so a commit needed both of the others.

**The fix.** Two voters become three only once both have stored the change of replicas that brought in the third. A dead one never does, and is replaced as one of two.

**The cost.** The third voter comes one round trip later.

**The tests.** The last two in `tests/protocol/ledger/test_new_voters.py`, and `test_two_voters_become_three_only_once_both_have_stored_the_new_replicas`.
