# A stopped household was sent to its village

**Found by** a tester of the clients, on real processes.

**How it showed.** It opened a live channel just after its stop, and got video in place of 410.

**Cause.** The redirect looked at no cap or stop.

**Fix.** The town redirects only a household that is known to have neither.

**Test.** `test_a_household_that_an_operator_has_capped_or_stopped_is_not_sent_to_its_village`.
