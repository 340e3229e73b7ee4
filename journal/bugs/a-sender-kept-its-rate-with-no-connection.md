# A sender kept its rate for 12 s with no connection

**Found by** a tester of the clients, on real processes.

**How it showed.** After four late heartbeats its link failed. It stayed active, although an operator had stopped its stream.

**Cause.** It subscribed again to get new versions, and the new subscription had 12 s for its first grant.

**Fix.** While a sender has a rate, a new subscription gets 1.05 s, or what was left to the old one.

**Test.** `test_a_sender_that_subscribes_again_for_new_versions_stalls_if_that_gets_no_answer`.
