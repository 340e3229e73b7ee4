# The origin's `/health` said that all was well while nobody could watch

**Found by** a tester of the clients, on real processes.

**How it showed.** The relay's disk was full, or all its neighbours were off.

**Cause.** The origin asked only whether the relay answered and had caught up.

**Fix.** It reports the relay's own trouble, if that is one which stops new streams. A dead replica is not.

**Test.** `test_the_origin_is_healthy_only_while_its_relay_can_take_streams`.
