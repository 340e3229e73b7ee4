# What a restarted relay owed stayed on its old channel

**Found by** a tester of the operator's tools.

**How it showed.** Two streams filled 80% of a link. Its channel was changed, and one end and the streams' home were restarted. A third start was admitted before they were back, and one of them stayed preempted.

**Cause.** A restarted relay owes its old base load until its streams are back, but it owed it by channel. The new channel began with no debt.

**Fix.** When a neighbour is verified on other channels than the one on which it had a base load, each end that has restarted owes its load on those too.

A tester of that fix still squeezed a start in while the other end was not yet back. Moving only the debts of channels that it no longer has failed too, when two radios swapped theirs.
So a relay saves the channel of each radio, and if any has changed it owes the sum of its debts on all of them.

**Test.** `tests/protocol/old_core/linkstate/test_change_of_channel.py`. On real relays, the third start was then refused every time, and both streams resumed.
