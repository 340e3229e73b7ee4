# A relay testified for a link that release 1.0.0 guards

**Found by** a tester of the fix for [a dead relay that held up every start](a-dead-relay-held-up-every-start.md).

**How it showed.** Two relays lost each other's datagrams. One admitted a start of 40% on the other's testimony. Then a neighbour of the other, which ran 1.0.0, admitted one of 80% on its link to it. The channel was at 122% for 12 s, and the first stream was evicted when the loss ended.

**Cause.** A relay's own testimony promises that its links keep to their share. Only their guards can keep that promise, and 1.0.0 does not know it.

**Fix.** A relay does not testify for itself while it has a link on that channel with a relay of 1.0.0. Nor do witnesses speak for such a relay, which might return to them.

**Tests.** `test_a_relay_promises_nothing_for_a_link_that_the_older_release_guards` and `test_nobody_vouches_for_a_relay_of_the_older_release_which_would_keep_to_no_share_on_its_return`.

**Cost.** Starts beside such a relay wait for 40 s of its silence, as they did before there were testimonies.
